# Ticks go first, at relays and at workers

Date: 2027-01-10. Area: store. Test: `tests/datagrams/test_overload.py`, `tests/coordinator/test_busy_workers.py`.

**Problem.** At 30,000 farms, pausing two replicas of five [lapsed every grant](a-load-that-does-not-collapse.md). The guess was that datagrams waited behind handshakes, and that UDP needed a process of its own.

## The cause

It shows with 10,000 farms on 100 feeders if all relays share one core, which gives the same farms for each core. All grants lapsed, with a gap's p95 of 78 s.

| measured in the pause | |
|---|---|
| unread at the surviving relays' UDP ports | under 0.3 MB of 8 |
| **unread on their links from workers** | **0.3 to 1.7 MB on each, for 50 s** |
| dials | 10,700 for 4,000 farms, and over in 20 s |
| datagrams | ten times the usual, for 45 s after that |
| deals | 22 more, for 100 feeders |

So the guess was wrong: reports got in, and it was signals that could not get out. A relay read one TLS record from a link in each turn of its event loop, and heard one batch. Handshakes made turns long, while workers went on sending hundreds of small batches a second.
Then each reply was to an earlier report, so farms took their last for lost and repeated it, free of their budget. That kept the relays full. The rules for a tick's recipients are unchanged, and were not to blame.

## Options

| option | |
|---|---|
| A process for datagrams | It needs its own links and port, and a way for datagrams that come over TLS. A worker would still mix ticks with greetings and rounds. Not built |
| **Priority within each process** | Links are read to the end, and ticks' messages overtake sessions'. Those, farms' sockets and handshakes get a bounded part of each turn. Nothing changes on the wire |

| the same run, once each, on a busy machine | lapsed | gap p95 | turnaround p99 | farms checked |
|---|---|---|---|---|
| before | 100% | 78 s | 68 s | 99.4% |
| two lanes, farms' sockets in a queue, farms keep slow connections | stopped: links held 3.4 MB, and farms made 60,000 dials | | | |
| and links' records are read to the end; handshakes in fours, not sixteens; one repeat of a lost report | 0 | 15.0 s | 31 s | 92.9% |

The second row failed since the limit of one record a turn lay below the lanes. The third row's changes were not measured apart. Fewer farms are checked because rounds now end before all are back.

At 30,000 farms on 32 idle cores, with no history, no grant lapsed. The gap's p95 was 13.6 s, turnaround's p99 27 s, and 96.8% were checked. There were 302 deals for 300 feeders, and none of 9,858 sums was wrong.
A second run, on another seed, had all the changes below and cheaper ticks. None lapsed, the gap's p95 was 15.6 s and its p99 22 s, turnaround's p99 25 s, and 93.2% were checked. Farms made 13,000 dials.

## What else was changed

| rule | how it was found | shown |
|---|---|---|
| A farm whose ping is late probes all relays by datagram, and dials only if its own is silent | That run made 46,000 dials for 12,000 farms | On separate machines, about one dial a farm |
| While a tenth of the farms lag, or most keepers answer late, a silent keeper is kept for three minutes. A sketch is overdue only once most keepers have sent theirs | The machines alone, with late or lost datagrams | One deal in each case, where there were up to four. Keepers that really die in congestion cost three minutes of sums |
| A repair waits for room in its worker's window, and is dropped if its keepers come back | The run of 100,000 | Only in a test |
| A new owner takes the tick's phase only from reports of the last 13 s | On separate machines 1.7% lapsed. Relays replay their oldest first, and 95 of 408 new owners set timers 2 to 10 s late by reports from before an early tick | The machines alone: a gap of 28 s became under 13 |

## When ticks alone are too much

A worker sheds whole feeders when taking datagrams fills 60% of its time for two ticks. It goes by that time and not by lateness, since a slow network is not helped by shedding, and a junk flood at a relay must shed nothing.
So **a relay that is overloaded by ticks alone sheds nothing**: only farms' budgets for retries protect it.

Real overload needs more farms than this machine holds. So each datagram was made to block its worker for some milliseconds, for 160 s. The first row had 3,000 farms and five workers; the others had 7,500, on 150 feeders and three workers.

| | what happened |
|---|---|
| as first written | One turn of the event loop took 100 s, since a link was read to its end. Feeders moved every 10 s, and none was shed |
| ticks' messages yield too, after 20 ms | Feeders were shed. But a worker that shed first then beat faster, and took a slower one for dead. Others timed out on their stores |
| after 10 ms; silences are timed by the clock, and a worker's waits grow with its own lag | Workers still took their own lag for a slow store, and gave feeders up |
| none of that lag counts against the store | **No feeder moved.** There were no signals for 70 s, while old datagrams drained. Then 12 to 19% of batteries were signalled, on whole feeders. Within 30 s of the load's end, nearly all were. A later dip, and six feeders that did not publish, came as other runs were started on the same cores; that cause was not confirmed. No sum was wrong |

About 40% could have been served. This load is lumpier than a real one, since a group's tick took 9 s and not 0.1, so it made farms retry. Dropping datagrams that have waited too long on a link would shorten the 70 s, but they carry no time yet.

Later, a worker was made to shed by the datagrams that it has managed to take, to pass over those of shed feeders, and to wait two ticks before it sheds more. In the tests' model it then sheds once. **On real programs that did not end the wait.**
With 450 farms on 45 feeders and three workers, and 35 ms for each datagram, feeders were first shed after 25 to 32 s. There were no signals for 50 s, and then 60 to 230 a tick in place of 444, while feeders were shed and served again by turns. No feeder moved.
The old rule was not run on this load. With 12 feeders and 100 ms, one batch blocked a worker for seconds: feeders kept moving, and no farm was signalled until the load ended.
