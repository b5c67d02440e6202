# Cuts that chased noise

Date: 2027-01-08. Area: cap-check.

**The problem.** With no meter the loop holds farms back, not the awards. In a quarter-hour model, each 1% of the cap that it leaves free costs 0.01 of the optimum.
In two full quarter-hours of a 50-farm study, the draw and the reserves were 0.45% and 0.65% of the cap under the aim.

The live sum's noise is 1.5% of a small feeder's cap. A high reading brings a cut, which every battery obeys. A low one brings an increment, which deaf and full batteries
waste, as do those at their awards. So noise pushes the mean down, and the 1% by which the loop may pass its aim was too little to make that up.

Shares of the optimum by the outside judge, on seed 0, one study each. `win50` is `window` at 50 farms. None had a breach.

| each change by itself | small | win50 | kept? |
|---|---|---|---|
| none | .687 | .828 | |
| **While the interval is behind its aim, leave two deviations of noise out of a cut** | .696 | .832 | yes |
| One deviation | .695 | | no: the loop already calls two "clear" |
| Pass the aim by up to 3% | .695 | | no: increments would share out room that was not measured |
| After the kept change, sell 4% of the cap less | .696 | .833 | no |

What is left out is never more than the reserve, and nothing once the reading is over the cap. So an import cap with two meters, which has no reserve, is steered as before.

**The cost** is that the draw stays over the aim for longer at a time. In `test_noisy_sum.py` one farm hides the whole guard for 1,000 quarter-hours. Percent of the cap:

| batteries | aim | mean: before, now | worst quarter-hour: before, now |
|---|---|---|---|
| take 30% of each increment | 98.5 | 98.2, 98.4 | 98.8, 99.0 |
| take all | 98.5 | 98.5, 98.5 | 99.0, 99.0 |
| take all, 30 s late | 98.1 | 97.6, 98.0 | 98.3, 98.5 |

## What else was tried with no meter

In the model, with a guard of 12%, as a mean of six fleets:

| change | gain |
|---|---|
| Share a shortage by award, and not by battery kW | .000 |
| Share it by the bids, as a second sale would | +.002 |
| Sell 4% of the cap less; 8% less | −.001; −.005 |
| No margin under the cap | +.010, but the fault model needs it |

**A wrong guess.** No farm exports at night, so I expected narrower ranges to shrink the guard then. Worked out for seven fleets, it fell by 0.8% of the cap at most, and the floors rose by more.

[A long silence](awards-that-go-unused.md#a-long-silence-with-no-meter) stays open. None of this touches the absent farms' reserve, which takes half of that feeder's cap.

## Taken out again

On the real programs, with one farm's meter at zero and its load near its connection, the draw then stayed over the cap for 62 s, and reached 103%. The outside check allows 60 s.
Before the change, that scenario never passed the cap. The noise was being left out of a reserve that was really in use. So the change is reverted, with the test of its gain. The test of the cap stays.
