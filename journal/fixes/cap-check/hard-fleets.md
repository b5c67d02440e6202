# Hard fleets

Date: 2027-01-04. Area: cap-check.

**Problem.** One breach is a failure, and the earlier hard runs had come within 0.02% of one. So I wrote 37
hostile cases (`tests/hard_fleets/cases.py`), each of which spoils any ordinary fleet.

**Method.** Three days, on 200 farms of `lowmere fleet` ("own") and 200 of the outside `window` fleet, and
some on 600 `window` farms, where margins are thinner. These runs used the real pilots and merger with
learning off and no masks. The tests run every case through `lowmere study` on 24 farms. So few farms leave
wide margins: the tests guard the mechanisms, and would not have found the two cold-weather breaches below. Seven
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
| `cap-as-a-quarter-drops-out` (to 60%, no notice) | 3 (0.05) | 0 | a missed round tightens at once | 0 |
| an ordinary `drift` fleet of 40 farms, seed 5 | | 1 (0.001) | a floor under the spread | 0 |

The first three fixes went in together, so which one cured which case is reasoning, not measurement.

## The fixes

- **Firm cap** (`limits/safety_limits.py`). Fallback charges only where the feeder would stay under half its nominal
  cap, and under any cap already announced, with no sun.
- **One-day life.** A limit lapses after a day, not seven, because an outlook sees a day ahead. The farm
  then only discharges.
- **Relief.** When deaf farms may charge through a cap, the hearing farms spend their energy on cancelling
  that, not on shaving load. Without a sum, relief and the alarm come from reported peaks. An alarm says when
  load alone is over the cap, in a published round too.
- **Unreported farms** (`limits/fleet_bounds.py`). A large herd with no battery and an equal share was reserved for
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
| announced by the start of its first round | down to half the nominal cap, whoever is cut off, within the forecast's margins |
| any other | only as far as the hearing farms have room to give up, or energy to spend |

- A farm that dropped out just as a cap was announced kept its allowance for 3.5 rounds, and at the start of the
  cheap hours the others are empty. I first thought that only energy held back at all times could cover that.
  But the farm knows that it has missed a round: it now keeps its version and drops to the fallback allowance
  at once. That cost 1.9% of that run's saving, and nothing in rounds that a farm hears.
- 36 ordinary fleets of 10 to 40 farms, seven days each, gave one breach. Two farms without room in a battery ran
  loads five and nine times anything in their week, so four standard deviations of that week were only 17 kW. The
  spread now has a floor of 1.5 average farms' peaks. In 24 such runs the highest draw while charging was 0.968 of
  the cap. It cost 0 to 2% of the saving at 24 and 40 farms.
- A cap that starts before the next round does is not heard in time.
- A step in demand of more than 30% was not tried on a hearing fleet, and no margin covers every step.
- In three three-day `window` cases with the cheap hours on the milking, a few farms ended worse off, by
  under 3 in those I looked at. Their batteries were fuller than at the start.

## A huge connection, after range proofs

Rounding to 512 levels of the connection broke the test in which one farm of twelve jumps by 99 MW on a feeder of 600 kW. Its connection
is sized to that, so one step was 213 kW. Allowances swung from slot to slot, batteries were not full when the cheap hours ended, and they were still charging in the
first hour of the jump, which no check can foresee. Watts written for kW in a roster would do the same.

| seeds 0 to 3 | intervals breached | charging in the last cheap quarter-hour, kW |
|---|---|---|
| before the proofs | 0, 0, 0, 0 | 442 to 470 |
| a range as wide as the connection | 2, 0, 4, 4 | 0 to 259 |
| **at most twice the cap** | 0, 0, 0, 0 | 456 to 475 |

A draw of twice the cap fails the check whether or not it is clipped. The first guess, that the clipping had hidden the jump, was wrong: the check showed all 99 MW.
