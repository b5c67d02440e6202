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
