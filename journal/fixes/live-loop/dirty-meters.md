# Dirty meters

Date: 2027-01-04. Area: live-loop.

**Problem.** Only NaN was treated as a fault. A meter stuck at zero lowered its farm's part of the checked sum
for a week. One spike on every meter (5,000 kW, once, in the history) refused all 72 rounds of a run.

**Choice** (`grid/history.py`). Only *sound* readings make the anchor. The rest are mended towards more load.

| reading | in the check | when it is the present one |
|---|---|---|
| missing | the highest sound demand and the least sun at that time of day | battery idle |
| zero, negative, or four equal in a row | the same, or the reading if that is higher | idle if under half of what the farm has drawn at that time, or after a day with no demand |
| a spike: over 3 times the ordinary peak, for 45 minutes at most | as missing; [since then](../cap-check/a-short-weekly-peak.md), only in the means, unless it is impossible | taken as true |
| a time of day never metered | the highest demand seen, and at least the share or the battery's kW | |

- The ordinary peak is a level reached on every day, so spikes can't raise it unless every day has one.
- A value that is flat at the same time on every day is a steady load, and is believed.
- A rise that lasts an hour is believed, however large. A new herd must not be filtered out.
- A farm with no history reports no peaks, and the coordinator reserves up to three mean peaks for it.

A property test spoils a week in up to five ways at once. The load in the sum never falls below the clean
week's, the anchor doesn't move, and the envelope covers the ceiling. That week's days are alike: no rule can
know that a lost day was busier than all the others.

| 200 `window` farms, three days | published before | after | saving before | after |
|---|---|---|---|---|
| no dirt | 100% | 100% | 9,074 | 8,970 |
| a spike on every meter | 0% | 100% | 8,088 | 8,968 |
| 5% gaps and 6% negative | 100% | 100% | 7,254 | 6,349 |
| a third stuck at zero for five days | 100% | 100% | 7,534 | 5,881 |

None had a breach, before or after, so these runs show the cost of the caution and not its need. The last two
have their cheap hours on the milking, and "after" includes the wider margin of `hard-fleets.md`.

**Wrong guess.** I let a farm whose meter had shown zero all week plan on the assumed load. It bought energy
that it never used, and lost 159. It now stays idle.

**Weak.**
- The planner shares the mended week with the check, so dirt makes it expect too much load.
- When the largest tenth wake from a dead week, 60% of the three days' rounds are refused.
- A real spike while the feeder is near its cap can breach a small feeder. The check doesn't allow for it.
- A meter stuck at a plausible value for a whole week, or one that reads a steady fraction low, is believed.
