# A light load that tells the truth

Date: 2027-01-10. Area: tests. Test: `tests/scale_check/test_figures.py`.

A whole controller trains and plans, so 100,000 of them needed a room of machines. No run checked a live sum, counted lapsed grants, or kept the outside copy.

## Options

| | verdict |
|---|---|
| Farms that speak the wire by themselves | Not built. They would measure their own retries and redials, which are what is being changed |
| **The real client, with no planner** | Chosen. With no prices, the product's own functions declare peaks and bid without planning |
| Checking sums within their noise | Not built. The noise is larger than most farms' draws, so a lost report would pass |
| A hook in the owner | Not needed. Keepers see which reports a sum counts, and the store shows the total |
| Recording by the live sum's messages | Built first, and broken within minutes by a change of the wire |
| **Recording at `Pads` and `Keeper`** | Chosen. It is the same for every wire, and runs on 7c100eed |

## What may not flatter

- A farm that is never signalled has lapsed. One that saves no new version is a whole round late.
- A deadline is the earliest that any farm of the feeder was told, so a new owner can't move it.
- The cost of a tick is divided by the signals that came.
- The load reports its own lateness.

Two things are left out, since they are not the replicas' doing. Farms whose injected fault cuts their own link are counted apart. And no meter fails: in the first run, 0.11% of grants lapsed before any fault, which is about how often the synthetic fleet's meters drop out, and is more than the whole target.

## The copy and the history

Every timed benchmark now keeps the default outside copy, and begins with a month's history from `benchmarks/driver/history.py`. Plain simulations keep no copy, so that a faults file that wipes disks still leaves none.

A run begins at round 1, so earlier rounds' evidence is filed under feeders that are in no roster, as random bytes of the usual size. Simulations get no audit entries: `lowmere verify` took them for changes in the run, and stopped judging increments. The checks of promises and of operations get no history, since they account for every entry.

Old records are written as segments on one replica's disk, as the product would have moved them. The others fetch them.

## 7c100eed's figures

One run each, with five replicas of which two pause, the default copy and seed 1. The first row is from eight cores of a busy machine, and the others from 32 idle ones.

| farms; feeders; days of history | lapsed (before the pause) | gap p95, s | turnaround p99, s | cold start, s | tick, µs | KB | sums; wrong | the load's lateness p99, s |
|---|---|---|---|---|---|---|---|---|
| 10,000; 100; 30 | 21% (0) | 29 | 24 | 30 | 448 | 969 | 2,582; 0 | 0.6 |
| 30,000; 300; 7 | 76% (0.01%) | 38 | 50 | 59 | 453 | 391 | 8,291; 0 | 0.1 |
| 100,000; 110; 0 | 99.9% (99.8%) | 164 | 95 | 147 | 585 | 215 | 2,345; 0 | 2.9 |
| 100,000; 1,000; 0 | 100% (100%) | never signalled | 95% got no version | never | | 228 | 1,005; 0 | 8.7 |

At 100,000 the cold start had not ended when measuring began, and the load itself ran late. So those two rows are of replicas and farms together on 32 cores, and are worse than replicas with machines of their own would be.

## Gaps of over 25 s with no fault

A review saw them with 3,000 whole controllers on 30 feeders. **The cause was the load.** Hundreds of controllers shared each event loop, and trained one after another when the round opened, so none of them reported meanwhile.

| 7c100eed, four processes of farms, a busy machine | longest stall at the opening, s | longest gap: p50; p99, s | lapsed |
|---|---|---|---|
| whole controllers | 11.4 | 23.8; 31.0 | 5.3% |
| light farms | 2.8 | 10.9; 20.0 | 0 |

Every gap of over 25 s ended within 40 s of the opening. Whole controllers now have processes of their own. An earlier light run, on cores that other work had taken, stalled for 18 s and lapsed every grant; light farms then still saved through a thread.

A wrong guess was that feeders of eight or nine farms lose their sums. On 300 feeders such farms did no worse than others in one run, and somewhat worse in a second. Both were short of CPU, so that case is not settled.
