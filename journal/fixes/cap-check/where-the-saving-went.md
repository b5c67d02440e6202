# Where the fixes since 0.5.0 lost saving

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_counted_once.py`.

**How it showed.** Studies of four fleets with no meter lost 0.02 to 0.10 of the optimum. Each reserve's mean was compared between the two releases, and the suspects were switched off one at a time. Every figure is one study, and none had a breach.

## A farm far beyond its listing: fixed

On 200 dairy farms, one that is listed at 113 kW jumps to 1,578. It marked every report as beyond ten connections, and so [counted at twice its declared peak](../live-loop/load-beyond-ten-connections.md).

| design | saving |
|---|---|
| 0.5.0: its declared peak, whatever it draws, which can breach the cap | 0.850 |
| twice that peak | 0.754 |
| **its declared peak, and twice that only while it marks load above it** | 0.842 |
| its excess in a masked sum | not built: the sum is of one farm, and would show its load |

A farm drops the mark only while the last outcome that it heard counted its update, as a receipt shows. After a restart or a late update it marks as before. Studies take the owner's figure in every round, so they are a little hopeful. A farm within its peak now tells one bit a tick.

**Tests.** `tests/limits/test_counted_once.py`. In `tests/hard_fleets/test_load_jumps.py`, a wrong listing must keep 95% of the saving of a right one. It keeps 100%, and kept 89% without this fix.

## The guard, and meters that seem dead: kept

| on 29 businesses | saving |
|---|---|
| 0.5.0 | 0.768 |
| with the fixes | 0.744 |
| and [a kW of floor costing 0.1](../live-loop/a-change-of-ranges-showed-a-large-farm.md), so a guard of 252 kW and not 288 | 0.758 |
| or no reserve for meters that seem dead, which is unsafe | 0.754 |
| both | 0.768 |
| or that reserve less the farm's floor, which is safe | 0.744 |
| or no reserve for lost readings | 0.744 |

A second seed, on which the loss is larger, agrees. 0.5.0 saved 0.744 and this release 0.714. The smaller guard gave 0.734, no reserve for dead meters 0.721, and both 0.744.

So those two are all of the loss. The smaller guard is safe, but lifts the sum further, and so asks for more false discharge. Netting off the floor gained nothing, and was taken out again.
On 269 homes with a jump in load, the saving is 0.720 against 0.744. A fleet of 40 of them shows the same two reserves, but they were not switched off there.
The unstated firm cap cost nothing here, since neither release allowed any charging from the grid in fallback.
