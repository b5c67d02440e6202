# The round at 900 farms, with relays

Date: 2027-01-08. Area: store.

Each series alternated ff40169 with the new code, three times, on a 32-core virtual machine that ran nothing else. Twelve rounds, three replicas, no meter,
5% late and 5% reconnecting. The new code ran with `--no-ticks`, since ff40169 has no live loop on such a feeder. Every round published with no breach,
by the benchmark's own count; the runs were not put through `verify`.

| series | commit | farms' processes | p50, s | p99, s | replicas' CPU, ms a farm and round |
|---|---|---|---|---|---|
| 1 | ff40169 | 900 | 0.76, 0.77, 0.71 | 1.64, 1.81, 1.51 | 1.87, 2.03, 1.72 |
| 1 | 756b0959 | 32 | 0.37, 0.42, 0.39 | 0.57, 0.68, 0.67 | 1.63, 1.96, 1.78 |
| 2 | ff40169 | 32 | 1.64, 1.42, 1.08 | 2.44, 1.88, 1.48 | 3.22, 2.77, 2.30 |
| 2 | 417098bf | 32 | 0.61, 0.75, 0.57 | 0.82, 1.06, 0.69 | 2.21, 2.39, 2.17 |
| 2 | 417098bf, 0.5% silent, 8 rounds | 32 | 1.64, 1.49, 1.33 | 1.92, 1.71, 1.47 | |
| 2 | plain Flower | | 1.14, 1.56, 0.97 | 1.76, 1.95, 1.08 | |

The first series compared unlike things, since the two commits pack farms differently by default. The second put that right, but its host was busy:
the cores waited 100 to 510 s in each run, against under 9 s in the first. So trust its ratios more than its seconds.

Relays halve the turnaround by spreading the work, and save little CPU. Of 2.2 ms, relays take 0.96, workers 0.54 and etcd 0.52. With the live sum's hourly
deal it is 3.1 to 3.5 ms, which is more than ff40169 took. [The pure machines need 0.06 ms](../decisions/partial-sums.md), so what is left is sockets, TLS and standing still.
picows has not been tried.
