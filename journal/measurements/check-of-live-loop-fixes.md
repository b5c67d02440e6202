# An independent check of the fixes to the live loop's verdicts and alarms

Date: 2027-01-10. Area: live-loop.

By someone who wrote none of them, at d45f9712, on a busy machine. One run of each.

## Studies on a new seed

30 measured homes for 336 rounds, on seed 7311. The tree is a spur of 15 with branches of 3 and 4, and timed caps on the spur and on three sites.

| case | breaches | highest mean, of the cap | of the best saving | rounds with an alarm |
|---|---|---|---|---|
| no meter | 0 | 0.900 | 0.743 | 0 |
| two meters | 0 | 0.993 | 0.946 | 0 |
| tree, no meter | 0 | 0.900 | 0.617 | 0 |
| tree, two meters | 0 | 0.927 | 0.707 | 0 |

Savings were not compared with 0.7.0. A study's rounds don't hold the alarm for a branch with no sum, which replicas raise. By the same rule, those two branches' usual peaks came to under half of their caps.

## Finds

| find | how it was seen | state |
|---|---|---|
| A branch with no sum pages with no fault | Real programs, with three branches of 100 kW. Three pumps that take turns drew 50 kW, and three farms whose solar covers their cooling drew 0. Both branches had `over_cap`, and `status` exited with 1. Two farms with a steady load had none | open |
| A lost meter's offset is multiplied | Real programs. One meter read 250 kW too much at a low draw, and fell silent. A true 455 kW was then shown as 1,865 kW of 900, with `over_cap`. With that meter still reporting, it was 705 kW and `under`. In the model, batteries also discharged 532 kW, and none in 0.7.0 | [the discharge is fixed](../fixes/live-loop/a-lost-meters-offset-was-multiplied.md), but for a new owner's. The alarm is open |
| A busier day beside an idle large farm pages | The model only. After a week at 70% of the cap, a true 80% got `over_cap`, `cap_breached` and 22 kW of discharge. 0.7.0 had none. This is [the stated cost](../decisions/a-floor-in-the-live-sum-is-unsure.md) of telling overloads | open, and now listed |

That discharge was not seen on the real programs. In one run the batteries already covered all of their farms' load. Two more showed no ratio, probably since the first draw was under 5% of the cap, where only the difference is kept.

In the model, a meter that read 130%, 70% or nothing of the draw, and then fell silent, caused no discharge at 60% of the cap, also across a takeover.

## Tests that the fixes changed

| test | as strict? |
|---|---|
| `timed_caps/test_steps.py`, with meters | Stricter. The draws are as in 0.7.0 |
| The same, with no meter | Looser, with cause: the draw before a cut fell from 852 to 710 kW, and from 856 to 739. The second bound had been lowered further than that needs, and is 720 again. Eight seeds gave 738 to 741 |
| The floors' tests, moved to `live_loop/test_floors.py` | "No alarm at 93% after a week at 50%" was given up on purpose. But they also lost the range of the large farm's draw over which an overload stops charging and is never `under`, and a bound on too deep a discharge there. Both are back |
| `limits/test_sun_hours.py`, `live_loop/test_checking_meters.py` | Turned round: each now requires an alarm or discharge that it had forbidden |
| `live_loop/test_farms_sum.py` | The same assertions, but only after a week that shows the sun. A new array's first days are no longer covered |
| `live_loop/test_late_surges.py`, `test_handover_fields.py` | Stricter, and as strict |

## Not tried

A rolling upgrade, slow batteries on the real programs, and the page. Under an export cap, the ratio to a lost meter probably multiplies an offset too.
