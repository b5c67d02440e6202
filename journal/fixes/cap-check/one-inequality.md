# One inequality for the cap check

Date: 2027-01-05. Area: cap-check.

**Problem.** The check had 14 stacked margins, most added for one failing case, and nobody could say why an allowance was safe. It still breached
after a shock (demand up a quarter, and an hour late), and on 30 measured homes it got 0.30 of the optimum. An earlier prototype added four
margins in quadrature. It gained on small feeders, but breached on 15 homes and lost on 900 dairy farms.

**Method.** A model on arrays, with the real planner, the sum's noise, and every farm in every sum: first with the rule written out, then with
`limits/` itself. Seeds 0 to 3, one run a cell; `autumn` moves by 0.02 between runs that differ in nothing else of note.
One shock on one day says little, so each run also replays the first hour of a shock at the start of *every* day's cheapest hours ("what if").
That showed that the old check would have breached on 92% of days at 900 farms, by up to 11%, and the prototype on 54%. Both had passed by the luck of the day.

## What was tried

| option | result | kept |
|---|---|---|
| Baseline raised to the demand an hour either side | 900 farms 0.873 → 0.889; `autumn` after a shock 1.03 → 0.99 | yes |
| Baseline of demand with no sun, or plus a standard deviation | within 0.02, and no safer | no |
| Limit held to the usual load plus the battery's kW | no change | no |
| Backing off once demand is 1.3 times the usual | 900 farms 0.868 → 0.882, and what-if breaches 23% → 0% of days | yes |
| Design rise of 0.20, 0.25, 0.30, before backing off | 900 farms 0.889, 0.868, 0.844; what-if 1.05, 1.03, 0.99 | 0.28 |
| Recent demand raises the design event, in place of a miss in kW | safer on dairy farms, but a round late: `autumn` breached in a shock's second hour, and `winter` lost 0.02 to 0.06 | no |
| No miss | `winter` +0.06; 8 breaches in three shocks | no |
| Each farm picks its own worst shift | safest: what-if under 1 on homes. `autumn` 0.75 → 0.57, `winter` 0.58 → 0.38 | no |
| One-off of the largest farm's peak | `quarter` −0.04 and `drift` −0.02 against two average peaks | no |
| One-off of 3.5 average peaks, and at least 2% of the cap | no breach on 36 feeders of 8 and 15 homes (highest 0.98) | yes |
| Three candidates, raised by the bound, against four | within 0.01, but for `autumn`'s noise | yes |

Backing off is a droop, which had been put off as too small a gain. It is the only thing tried that moved the trade between saving and a shock at 900 farms.
The replay of the week takes no credit for it, so P3 does not rest on it; only the design event does.

## A wrong turn: the search decided safety

A sum has room for one shift of routine for each candidate. Choosing it by the fleet's demand picked the wrong one on homes, whose heaters are switched in groups.
So each slot tried the three in turn, in its first three rounds, and kept the one that had added most (the commit "Check P3 for allowances between candidates, and replay
the shift that adds most"). Then a faster search was put in, and 900 farms rose to 0.906. That was no gain: the three were now compared at different
allowances, the wrong one was kept, and what-if rose to 1.07. Now two shifts are compared in the same sum, at nearly the same allowance, in every round
("Try a second shift of routine in every sum"). All three for every candidate would be exact, but 1,346 values long.

## What it costs

- The sum grew from 578 to 770 values, and with a meter from 966 to 1,158. Turnaround was not measured again.
- **900 dairy farms get under the 0.885 that was asked for.** Each point of design rise costs 0.005 there, and at 0.25 a shock would have breached on 4 days of 12.
- After a shock the design event is laid on top of the shocked load, so `window` then saves 0.07 less than before. The miss is about 0.03 of that.
- Privacy, on 30 farms for 30 days, all clues together, before and after: typical 53.5% and 54.2%, largest 74.5% and 74.0%, middling 86.9% and 86.9%,
  cut off 44.2% and 49.2%; day to day, within 0.3 points for each. That is one seed, and the attack gained two clues for the new values.

The wider one-off term failed the test of a deep cap on a roomy feeder: charging fell to 36% of a steady feeder's, and it asks for 50%. The cause was
room kept for four rounds for checked farms that might hold an old allowance. Such a farm can hold only the last one, or an earlier one's fallback, so that is now reserved for.
The results below are from before this change.

## What was deleted, and what was not

Gone: the demand margin with its three error fields, the ratio for the time shift, absent farms' overshoot and what their limits can't absorb, the bold reserve,
the search's damping, the tightening after an implausible sum, and the regulator's catching up. `tests/limits/test_mechanisms.py` runs each margin term with and without it.

`settings.py` has 51 numbers, and the aim was 45; 26 are the live loop's. Of 24 of those that were switched off or changed in turn, 13 failed a test in `tests/live_loop`
(its whole studies left out). Catching up was deleted, as it can only add draw. The other ten were kept and marked "Chosen", since most guard against a breach, and no
study was run without them. The guesses for farms that never reported, the floor of absent farms' shape, jumps and required discharge were not knocked out again.

## Results

Whole studies, scored by an outside scorer, on seeds that were used in development: 0, or 1 for `autumn` after a shock. The one-off term's floor was then 2.5% of the cap.
None had a breach, a refused round, or a farm worse off.

| | `autumn` | `winter` | 30 homes | `summer` | `january` | `window` | `window`, shock | `autumn`, shock |
|---|---|---|---|---|---|---|---|---|
| no meter, before | 0.719 | 0.500 | 0.303 | 0.817 | 0.625 | 0.834 | 0.835 | 0.555, 4 breaches |
| no meter | 0.709 | 0.555 | 0.604 | 0.847 | 0.720 | 0.833 | 0.761 | 0.537 |
| meter, before | 0.892 | | 0.866 | | 0.861 | 0.924 | | |
| meter | 0.880 | | 0.866 | | 0.870 | 0.917 | | |

With only three bold candidates, the metered runs had lost 0.03 to 0.08, so the fourth came back.
In the model, `window` at 900 farms got 0.865 over three seeds, with no breach there or after three shocks (highest 0.977); a whole study just before the last
changes got 0.875. With its largest farm hiding its draw for two weeks, it reached 0.985 and 0.992.

## A second look: the miss, 900 farms, and the count of numbers

**Problem.** `window` after a shock had fallen from 0.835 to 0.761, and 900 farms got 0.875 where 0.885 was asked for. All figures are from the model, one run each.
A first guess was wrong because of the score: a run that ends with fuller batteries shows less saving, so the optimum must be found again for each run.

**The wrong term was the miss.** The stored terms showed three times the last hour's miss taking 0.30 of the cap in the third cheap hour after a shock, where the
whole design event added 0.01. The miss had been measured during a late milking, which no limit absorbs, and was carried into hours whose limits absorb any rise.

| the coming two hours' miss | `window`, shock, seed 0 | measured homes after a shock | kept |
|---|---|---|---|
| 3 × the last hour's, as before | 0.777 | no breach in six runs (`autumn` late on seeds 0 to 3 and early on 0; `winter`) | |
| 3 × what is new since yesterday | 0.796 | three breaches, up to 1.135 (the commit "Multiply only the part of the last hour's miss that is new") | no |
| that, plus yesterday's | 0.793 | one breach, 1.036 ("Add the new miss to yesterday's, since the larger of the two breached after a shock") | no |
| 3 × the last hour's, counted up to the slot's event term | **0.820**; seed 1, 0.764 → 0.840 | no breach in the same six, nor early on seeds 1 and 2 | yes |
| that, but at least the last hour's | 0.807 | no breach in four | no |

The one that was kept had no breach on `window` or `drift` at 900 farms after three shocks (highest 0.977), nor on 36 feeders of 8 and 15 homes (0.982).
In whole studies on seed 0, `window` after a shock got 0.814, and `autumn` 0.569, both with no breach.
With it and without it alike, a shock breached once on 30 homes (seed 0, 1.013) and once on `autumn` with the evening tariff (seed 1, 1.015).

**900 farms did not move.** In the first cheap hour the event takes 0.145 of the cap, since a late milking and 28% nearly fill the feeder by themselves.
In the next two it takes nothing, and the margin is the one-off's 2%. The search reaches the cap in all three. Seed 0, from 0.876, against one optimum:

| option | share | why not |
|---|---|---|
| Backing off 2 or 3 kW for each kW; 3 from 1.5 times the usual; 2 from 1.1 | 0.872, 0.872; 0.875; 0.863 | farms back off on ordinary days too |
| A baseline shaped like the event's load; 0.6 or 1.6 times the lift | 0.868; 0.873, 0.873 | no gain |
| The sum's mean noise taken off the one-off | 0.878 | too little for one more rule |
| A least one-off of 1%, or none | 0.881, 0.882 | with none, a largest farm that hides its draw took the feeder to 0.999 |
| No miss at all | 0.884 | a shock on a cold day would reach 1.04 |

(The third row, and the 1%, were run with the miss of what is new.) Even as it stands, a late shock would have breached on 2 of that seed's 12 days, by up to 0.7%.
A design rise of 0.25 gets 0.893 and a `safety` of 0.9 gets 0.897, but a shock would then breach on 6 days, by 3 to 4%. The miss that was kept gets 0.880,
but only by ending the run with emptier batteries: with their energy counted it gains under 0.001.
So no slack was found, and 0.885 is left to the operator's `safety`. Not tried: a smaller event on days whose demand is under the week's.

**From 51 numbers to 44.** Seven were not independent, and now follow from another. One value for 12 s, not 14, is stuck, as silence is. A meter contradicts another at twice
its reading, not three times. A later day raises other load by at most 0.09 of the cap, not 0.1. A doubted meter must read 85% again, not 80%: the most that can be corrected.
A load is sudden beyond the regulator's own margin, not 3%. Required discharge leaves the least one-off's 2%. Demand is a shifted routine from where farms back off, 1.3 and not 1.25.

The rest were knocked out against `tests/limits` and the hard fleets. Jumps, their sizes and the discharge's gain each failed a test. The guesses for farms that never reported,
the floor of absent farms' shape and `DISCHARGEABLE` failed none, on 24 farms. Two parts of the guesses, and four mechanisms of the regulator, now have tests.
**Still with no test that fails without them:** `UNREPORTED_PEAK`, `LOWEST_SHAPE`, `DISCHARGEABLE`, `PRIOR_HOURS`, `FULL_DISCHARGE` and `SMALL_DRAW`. No large fleet was run without them, so they stay.

## On seeds that were not used in development

Whole studies at 8f345aa, before bids and the new planner. Seeds 11, 12 and 13, with no meter unless it says so.

| | `autumn` | `winter` | 30 homes | `summer` | `january` | `quarter` | `market`, outage | the same, meter | `window`, staged | the same, meter | `window`, 900 farms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| aim | 0.69 | 0.54 | 0.52 | 0.79 | 0.66 | 0.76 | 0.92 | 0.94 | 0.40 | 0.655 | 0.885 |
| mean | 0.725 | 0.572 | 0.601 | 0.844 | 0.706 | 0.782 | 0.941 | 0.944 | 0.644 | 0.933 | **0.861** |

None of those had a breach; nor had `window` and `drift` at 900 farms, plain, after a shock or after a jump (nine runs), nor `window` at 200 after a shock (three).
**But the check is not yet safe on measured homes.** After a shock, `autumn` breached once in three runs, 30 homes in both of two, and the evening tariff twice in one
of two. One of ten unvaried feeders of 15 homes breached once, at 1.010. By the table in docs/cap-check.md, 0.1 more `safety` costs about 0.03 on homes, and 0.012 at 900 farms.
So a term is wrong, and raising them all is no cure. The suspects are the shift of routine, which is chosen for the whole fleet, and the weather, which all homes share.

A round of 900 farms, three runs each in turn: the median turnaround was 0.39 to 0.51 s at dbb1aec, and 0.46 to 0.54 s with this check and the learned model (a5493de). The p99 was
1.4 to 1.8 s, and 1.9 to 3.2 s. A farm's CPU rose from 13 to 16 ms a round.

**The one-off term went from 3.5 average peaks to 4** after those runs. Besides the 15 homes, the test in which the largest of 100 farms hides its draw reached 1.002 of the cap with
the new planner; it had reached 0.985 and 0.994 with the old one. At 4 it reaches 0.997, and at 5 0.991; another seed reached 1.012 at 3.5. This treats the symptom. That farm's connection is
11% of the cap, and the term is sized by the average farm. Sizing it by the largest is the cure, but cost up to 0.04 when it was tried.
