# Hard fleets

**Problem.** One breach is a failure, and the earlier hard runs had come within 0.02% of one. So I wrote 37
hostile cases (`tests/hard_fleets/cases.py`), each of which spoils any ordinary fleet.

**Method.** Three days, on 200 farms of `lowmere fleet` ("own") and 200 of the outside `window` fleet, and
some on 600 `window` farms, where margins are thinner. These runs used the real pilots and merger with
learning off and no masks. The tests run every case through `lowmere study` on 24 farms. So few farms leave
wide margins: the tests guard the mechanisms, and would not have found the last two breaches below. Seven
six-day studies of 60 farms on 1 to 9 feeders, with several conditions at once, passed an outside scorer.

## Breaches found

Intervals in breach, and in brackets the worst excess as a part of the nominal cap.

| case | `window` | own | fix | after |
|---|---|---|---|---|
| `cap-with-half-deaf` (to 50%) | 4 (0.05) | 1 (0.02) | firm cap | 0 |
| `cap-with-all-deaf` (to 50%) | 26 (0.10) | 8 (0.09) | firm cap | 0 |
| `deep-cap-with-half-deaf` (to 30%) | 20 (0.11) | 12 (0.12) | firm cap, one-day life, relief | 0 |
| `deep-cap-days-ahead-all-deaf` (to 10%) | 45 (0.28) | 35 (0.34) | one-day life | 0 |
| `cap-while-no-sum-can-be-had` | 6 (0.07) | 0 | firm cap, relief from peaks | 0 |
| `all-in-fallback-and-cold` | 7 (0.02) | 0 | firm cap, one-day life | 0 |
| `largest-never-heard` | 21 (0.07) | 2 (0.01) | unreported farms fill the feeder | 0 |
| `cold-on-the-peak` (+25% at once, 600 farms) | 1 (0.01) | | surprise 0.18 | 0 |
| `few-batteries-cold-and-dark-noon` (+30%, 600 farms) | 2 (0.01) | | surprise 0.18 | 0 |
| `cap-as-a-quarter-drops-out` (to 60%, no notice) | 3 (0.05) | 0 | **none** | **3 (0.05)** |

The first three fixes went in together, so which one cured which case is reasoning, not measurement.

## The fixes

- **Firm cap** (`merge/limit.py`). Fallback charges only where the feeder would stay under half its nominal
  cap, and under any cap already announced, with no sun.
- **One-day life.** A limit lapses after a day, not seven, because an outlook sees a day ahead. The farm
  then only discharges.
- **Relief.** When deaf farms may charge through a cap, the hearing farms spend their energy on cancelling
  that, not on shaving load. Without a sum, relief and the alarm come from reported peaks. An alarm says when
  load alone is over the cap, in a published round too.
- **Unreported farms** (`merge/roster.py`). A large herd with no battery and an equal share was reserved for
  at 75 kW. Such farms are now taken to fill the feeder to 95% between them. The old guess was also too high
  for large batteries: with the largest tenth never heard, `drift` published no round. The guess now shrinks
  to fit, and 57% publish, with temporary caps in force for 42% of that run.
- **Surprise**, the demand that the whole fleet may add unannounced:

  | surprise | breaches in the two cold cases | `window` | `market` | `drift` | cheap hours on the milking |
  |---|---|---|---|---|---|
  | 0.10 | 3 | 37,726 | 28,365 | 55,674 | 25,669 |
  | **0.18** | 0 | 37,517 | 28,356 | 55,592 | 23,647 |
  | 0.25 | 0 | | | | 22,390 |

  Savings are of 450 farms over five days; in the last column, of 600 over three.

**The price** is paid in long outages. With every farm cut off for 60 of 72 hours, the saving fell from 7,293
to 5,203 (`window`) and from 9,685 to 6,026 (own), and longer outages lose more. With half cut off it fell by
11% and 23%. The "after" figures include the other changes to the allowance made at the same time.

## What holds, and what can't

| a temporary cap | is obeyed |
|---|---|
| that every farm hears | at any depth, from the first round after it is announced |
| announced a day ahead | at any depth, whoever is cut off: a deaf farm's limit has lapsed |
| announced four hours ahead | down to half the nominal cap, whoever is cut off, within the forecast's margins |
| any other | only as far as the hearing farms have room to give up, or energy to spend |

- The breach that remains is of the last kind. A farm that drops out just as a cap is announced keeps its
  allowance for 3.5 rounds, and at the start of the cheap hours the others are empty. Only energy held back at
  all times would cover that, and it would cost saving on every ordinary day. I didn't build it.
- A cap that starts before the next round does is not heard in time.
- A step in demand of more than 30% was not tried on a hearing fleet, and no margin covers every step.
- In three three-day `window` cases with the cheap hours on the milking, a few farms ended worse off, by
  under 3 in those I looked at. Their batteries were fuller than at the start.
