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
