# A relay has one send window over all its farms

Date: 2027-01-10. Area: store. Test: `tests/datagrams/test_send_window.py`, `tests/datagrams/test_slow_links.py`.

**Problem.** 900 farms on 3 Mbit/s [published nothing](../fixes/store/a-cold-start-on-a-narrow-link.md). A round is about 20 MB there, or a minute of the link. But it was sent at once on 900 connections, each far below its own TCP window.
The queue dropped up to half of all packets. Links and connections broke, and their handshakes kept it full.

## The rules

| where | rule |
|---|---|
| A relay | Only so many connections may have a message of over 1 KB unacknowledged. That number grows while first acknowledgements are prompt, and falls while nearly all are over 0.2 s late, or packets are resent. Feeders take turns. Pongs and datagrams pass, and nothing is held for a farm whose ticks come in its session |
| The same, once ten in a row were late | It keeps to a rate too, in which a `Check` counts with the share that answers it. Its pongs ask farms to spread their pings. It forgets the rate after three hours with no full link |
| A link | It lasts while packets come. It may be silent for longer while TCP's round trips are over 0.25 s above their least |
| A farm | It keeps its connection for an opening that is late by up to 120 s, and waits as long for a welcome after a slow handshake |
| An owner | It sets a late farm's timer once a tick, and not for each copy of its report |

## Runs

`benchmarks/scale here 900 --light --feeders 6 --workers 2 --round-s 240`, in a network namespace where `tc` gave all the relays' ports 3 Mbit/s together, with a queue of 200 KB. Each began with a cold start on that link.
Each row is one run, and adds to the row before, so the changes in one row were not measured apart. They had two cores of a machine with a load of 70 to 200, often shared with a second run.

| change | most packets dropped in 15 s | published | what went wrong |
|---|---|---|---|
| none | 46% | 0 of 6 | Up to 1,200 SYNs in 15 s. Every grant lapsed |
| a window; links last while packets come | 50% | stopped; none by 2 minutes | Farms hung up on openings that had waited for 30 s. Then links broke |
| they keep their connections; one timing a tick | 39% | stopped | The window grew to 17 while the queue was full. Farms had connected during the cold start, so their least round trips included the queue. Four links broke |
| a farm's least round trip is believed only up to the lowest median; links are patient behind a queue | 36% | 6 of 6, then none in round 2 | The idle link let the window grow, and checks went out at once. Their shares are three times as long, and come later. 481 connections were reset, probably by their own kernel after its sends were dropped |
| a rate, which counts shares | 39% | 5 of 6, then 0 of 6 | No collapse. But at each deadline 900 pings overflowed the queue, and the probes and retries that followed took half the link. The farms were also short of CPU, behind other runs |
| **pings are spread** | 3%, then 21% | **6 of 6, twice** | See below |

In the last run 99% of farms were signalled 215 s after the first had started. No link was lost, 99.1% of farms were checked, and none of 375 sums was wrong. Turnaround's p99 was 84 s and 100 s.
No grant lapsed in the first round. In the second 0.5% did, by 3 s at most: the first checks still overfill the queue, and farms' retries then add to it for about 20 s.

On another seed, one round: 6 of 6 published, with a p99 of 85 s. At most 4% of packets were dropped in 15 s of it, no grant lapsed, and none of 225 sums was wrong.

## In a model

The tests' model has one queue, and no CPU. Its constants were chosen on these cases.

| case | result |
|---|---|
| 900 openings of 7.5 KB at 1, 3 and 30 Mbit/s | Within 1.2 times the link's own time, with under 5% dropped |
| Checks at 3 Mbit/s, whose shares come 2 s later | Drops were 58% of the shares' packets with the window alone. With a rate that is cut to 0.8 they were 18%, and to 0.6, 9% |
| 7,000 farms on a wide link, 40 ms away | A relay's first burst is held for 0.4 s at most, and the next for 0.1 s. It was not timed on real programs |
| 1,000 farms on a wide link: on satellites; on lines of 128 kbit/s; half of them gone | 5 s; 12 s; 2 s, for a relay's first burst |
| The same, on mobile lines that each add 0 to 0.5 s | 12 and 38 s, on two seeds. **This is the cost:** such lines look like a full queue |
| Checks at 10 Mbit/s, with a queue of only 0.16 s | Nothing is ever late, so no rate is set, and the shares overflow it as before |

## Not built

- **Holding a place until the share has come.** A farm's computing time would then slow every wide link.
- **Pacing workers' links.** New keepers' cards are about 1 MB at a day's first opening, and a tick's messages wait behind them in TCP. That needs two lanes at the sender.
