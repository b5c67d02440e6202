# The baseline

Date: 2027-01-04. Area: store.

The first whole version is commit **a368ab7**. Later versions are measured against it.
One machine of 32 cores, 900 farms as 900 processes, three replicas, mutual TLS and the private sum. One run each.

`benchmarks/round 900`: 24 rounds, 5% of farms late and 5% reconnecting, an upload window of 1 s.

| | |
|---|---|
| turnaround | p50 0.39 s, p99 0.89 s |
| rounds | 24 published; 95.4% of farms counted, 100% checked |
| coordinator CPU | 1,163 ms a round, half of it in etcd: 1.29 ms a farm |
| farm CPU | 13.3 ms a round |
| memory (PSS) | replicas 780 MiB, farms 9,725 MiB |

The outside `window` fleet with its faults (two replicas killed, a quarter of the farms cut off, 3% lying), 48
rounds, while the test suite ran on the same machine. Figures from the outside scorer:

| | |
|---|---|
| broken promises, breaches, farms worse off | 0, 0, 0 |
| published, counted, checked, adopted | 1.0, 0.907, 0.969, 0.974 |
| saving over the second day | 16,449: 0.93 of the optimum, against 0.81 for planning alone |
| turnaround | p50 0.44 s, p99 3.84 s; worst round's p90 4.66 s |

Over 336 rounds, without sockets, the share of the optimum was 0.889, 0.981 and 0.986 on `window`, `market` and
`drift` (see `policy.md`).
