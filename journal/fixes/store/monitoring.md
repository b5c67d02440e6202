# Monitoring

Date: 2027-01-04. Area: store.

**The problem.** Any replica must say which farms are late, silent or in fallback, and how far a round has got. Only the
feeder's owner knew, in memory, and it threw acknowledgements away. The old `lowmere status` also waited five beats to
see who was alive, and read every feeder's evidence each time: too slow for a page that polls.

## Getting it out of the owner

| option | verdict |
|---|---|
| the API asks each owner | not built: a new port on every worker, work on its loop for each browser, and nothing known after a failover |
| put it in the round's own entries | not built: it is on the critical path, and acknowledgements come after the last entry |
| **a task beside the owner looks now and then, and stores what has changed** | kept. An acknowledgement costs one assignment |

The records name only farms that are amiss. They hold the last round that a farm acknowledged rather than "in fallback",
so the reader's clock shows farms falling back even when no owner is left to write it.

900 farms in four processes, 8 rounds (`benchmarks/round 900 --rounds 8 --farms-per-process 225 --seed 1`), alternately,
on a machine that was busy with other work:

| | round, s | turnaround p50, s | p99, s | CPU a farm, ms |
|---|---|---|---|---|
| recording | 1.63, 1.33, 1.40 | 0.92, 0.51, 0.60 | 2.3, 2.6, 2.9 | 1.92, 1.21, 1.43 |
| switched off | 1.38, 1.43, 1.38 | 0.55, 0.68, 0.56 | 3.2, 2.9, 3.0 | 1.37, 1.36, 1.37 |

No difference shows, but the noise would hide one of 10%.

**A wrong guess:** that a look every second was free (3dc7844). One worker with 110 feeders and 100,000 farms, all silent,
used 6.0% of a core between rounds, against 0.6% with no recording. Over an hour that is 2 ms a farm, more than the round
itself. It now rests for ten seconds once nothing changes between rounds, and uses 1.2%.

## Reading it

The same 110 feeders, on one replica. No farm was connected, so the evidence was smaller than a real round's.

| | |
|---|---|
| first status, which reads each feeder's evidence | 0.48, 0.58 s |
| ten clients, each asking every second | median 21 ms, worst 77 ms; 2% of a core in the API |
| nobody asking | 0.1% of a core or less |
| a scrape: 2,210 series | 30 ms |

A worker counts as alive at once if its beat bears the present time. An old time is either death or a slow clock, so only
then does the reader wait for the next beat, and it remembers the answer.

Refusals in a row are counted from the evidence's keys. Round less version is simpler, but calls an outage refusals.

Metrics are gauges made from the same status, so the page, the command and the alerts can't disagree. The price is that
there are no histograms, and nothing about a worker's own process.

**Weak.** While a replica's machine is unreachable, each look waits a second for it. A farm that is added within the same
round as a failover, and never connects, is shown as silent at once but as in fallback up to three and a half rounds late.
