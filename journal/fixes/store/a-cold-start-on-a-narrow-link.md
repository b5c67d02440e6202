# A cold start fills a narrow link, and it stays full

Date: 2027-01-09. Area: store. Test: `tests/datagrams/test_slow_links.py`. Superseded by [a later entry](../../decisions/a-window-over-all-farms.md).

**How it showed.** It was on the project's own record at 250,000 farms, and an independent review listed it as a bug. I showed it with `benchmarks/scale here 900 --feeders 6 --workers 2 --round-s 120`,
in a network namespace where `tc` limited all traffic to the relays' ports, with a queue of 200 KB. Unlimited, these farms send about 1.2 Mbit/s once they have started.

| link | change | published, of 18 | links to relays that were lost |
|---|---|---|---|
| 1 Gbit/s | none | 18 | not counted |
| 3 Mbit/s | none | 0 | not counted |
| 3 Mbit/s | a worker awaits 4 stocks, not 256 | 0 | 714 |
| 3 Mbit/s | a link to a relay may be silent for 60 beats, not 5 | 1 | 4 |
| 3 Mbit/s | that, and 8 stocks | 1 | 4 |

Each is one run of three rounds, on four busy cores. In every narrow one the link was still full after six minutes.

**Cause.** I expected the deals, and one budget for the cluster to cure it. The third row refutes that. Workers' links share the queue with 900 farms, are given up, and take their farms and stocks with them.
With that ended too, updates got through (829 in the last round, against 129), but checks did not. What else fills the link is not known.

Neither change was kept then, since each slows a sound cluster's start or failover.

## With datagrams and carried shares

The set-up is the same, with light farms. Each row is one run that adds to the row before, on four cores of a machine with a load of 50 to 115. Rounds were 120 s in the first row, 300 s in the next three, and then hourly.

| change | watched for | SYNs in 15 s, after the first minute | links lost | deals, for 6 feeders |
|---|---|---|---|---|
| none | 2.5 minutes | 2,300 to 3,100 | 168 | 43 |
| a link that has outlived a silence may be silent four times as long; no second dial once TCP has connected; a slow handshake lengthens a farm's waits; a deal starts with 8 stocks | 1.5 | 1,000 to 2,400 | 7 | 12 |
| few handshakes at once while most are slow; no keys are fetched meanwhile | 3 | 400 to 1,400 | 16 | 23 |
| a link's handshake has 60 s once TCP has connected; a deal starts with one stock for 64 farms | 4.5 | 500 to 1,300 | 9, by 2.5 minutes | 16, by then |
| a farm stays patient while its pings are slow | 8 | 20 to 430, until the round | not counted | 28 |
| a slow deal's stocks are checked every 10 s and not every second; it is not begun again for late sketches; a stock that was given up and then comes doubles the wait | 10 | 0 to 550, until the round; then up to 1,900 | 31 | 6 in the first 3.5 minutes; 18 by 8 |

So three loops fed the overload: lost links moved feeders, timeouts caused dials, and late sketches caused deals. All of these changes were kept, but one was narrowed.
In these runs one silence, or a link that was made again, was taken for slowness. On whole nodes a pause then hid a later partition for 34 s, and a round was lost.
So a link now needs three long silences within 120 beats. That was not run on the narrow link.

In the last run the link was still full, or nearly, when the round opened after seven minutes, and no feeder published. None of its 201 sums was wrong.
In the fourth run the queue dropped a third of all packets. That much loss makes keepers seem to have failed, so feeders are dealt again; the test shows that.
By calculation a cold start needs 45 MB here, or two minutes of the whole link, since each stock crosses it twice.

## With ticks first

These runs follow [that change](../../decisions/ticks-go-first.md), on a machine with a load of about 80. **The cold start now ends by itself.** In four runs that gave it the time, the link fell from 2.9 to 0.5 Mbit/s after about 260 s. Where they were counted, every farm was signalled by then, with six deals for six feeders.

**Still open: the first round fills the link again, and it stays full.** Each row adds to the one before.

| change | SYNs in 15 s, after the opening | watched for, from the opening | result |
|---|---|---|---|
| none | 2,700, then 300 to 1,500 | 3 minutes | nothing published |
| farms probe relays before they dial | 230, then 2,400, then 200 to 1,200 | 3 minutes | the same |
| they keep a connection for 90 s while every relay is slow | 1,800, then 200 to 1,500 | 3 and 7 minutes | the same; about 15 links were lost a minute, and 3 feeders moved |
| a link's silences are remembered by the next link | 2,200, then 12 to 1,600 | 12 minutes, twice | still full; about 11 links a minute |
| a slow welcome has 120 s, and older probes count. Not kept | 1,900, then 50 to 1,400 | 9 minutes | still full |

Patience alone does not end it. An opening is 7 MB, sent at once. Its losses break workers' links, and each broken link has its farms greet again and fetch the opening again.
The next step is flow control for rounds and greetings, as deals have: a relay would keep only as many long messages in flight as were lately acknowledged.
