# Curtailing less with no meters

Date: 2027-01-08. Area: export.

## The problem

On 200 dairy farms with a 3,500 kW export cap and no meters, 1.37 times as much solar was curtailed as a perfect limiter with idle batteries would
throw away. The target is 1.1. Export stopped at about 2,000 kW, because 1,432 kW was reserved for one farm that reports its whole import while it exports.

## What was tried

Four sunny days of that fleet, on seed 0, one study each.

| change | curtailed | saving |
|---|---|---|
| none | 1.461 | 15,150 |
| plans value the present interval's export in full | 1.454 | 15,167 |
| and value later export at nothing where the cap is under 1.5 times the week's mean | 1.423 | 15,188 |
| and even at less than nothing | 1.381 | 15,242 |
| narrower ranges alone | 0.920 | 15,142 |
| **narrower ranges, and the first two changes to plans** | **0.882** | 15,185 |

The first guess was the planner, since batteries were full by one o'clock. That was wrong. They also began each sunny day nearly half full, and the
price of export hardly moved that. The reserve was the cause: with idle batteries it alone gives 2.23, and a reserve of 532 kW gives 1.43.
The negative price was dropped, since curtailed solar costs a farm no more than the export that it loses.

| not built | why |
|---|---|
| Reserve only the largest export connection | It does not cover the lie, which is in the fault model. `guard = declared` does this |
| Lower tops all day, and tell a draw above them in the clear | That is one farm's reading, against P5 |
| A second sum with lower tops | The two sums' difference would show the largest farms at every tick |
| Floors | What a floor takes from the lie, it hides all the time |

## Narrower ranges

While export is near its cap, the widest ranges in the live sum are cut down from the top, so that no farm can claim much import. What is cut off is
reserved against the import cap, which has room at those hours. Both caps go by the ranges of the reading in hand, so a late change is safe.

| seed | reserved against export | farms narrowed | reserved against import meanwhile |
|---|---|---|---|
| 0 | from 1,432 to 532 kW | 9 | 2,740 of 10,000 kW |
| 1 | from 1,530 to 694 kW | 6 | 2,094 kW |

**It has a cost in privacy.** What those farms draw above their tops leaves the sum and comes back as a step, and it is also the difference between
the hourly sum's mean and the live sum's. Over two weeks of seed 1, ranges were narrow in 27% of quarter-hours, in about two spells a day. Something was left out in 12% of
those: at most 80 kW, against a noise of 150 kW. A large farm that imports heavily at noon would show more.

It frees nothing among like farms, or where the widest range is on a branch, which has no import to spare.

## Two faults that a longer simulation found

It had 50 farms, a branch, an export cap and six faults of replicas, over 13 hours. After both fixes it had no breach, and `verify` passed.

- The narrowed ranges had no sections at first, so a feeder with branches dropped every sum, and sent almost no signal for nine hours. No cap was breached.
- `verify` found 29 steps beyond an award, the first by 0.5 kW. An award is on top of the interval's mean load, which curtailment raises. A curtailed farm's limits now follow its load down.

## The targets

One study of two weeks each, on the 200 dairy farms. None had a breach.

| changes | seed | of the optimum | target | curtailed | target |
|---|---|---|---|---|---|
| branches | 1 | 0.779 | 0.72 | | |
| branches, `guard = declared` | 1 | 0.799 | 0.78 | | |
| two meters, export cap | 1 | 0.894 | 0.89 | 0.51 | 0.8 |
| export cap | 0 | 0.849 | 0.80 | 0.73 | 1.1 |
| export cap | 1 | 0.829 | 0.80 | 0.72 | 1.1 |

The third row has almost no margin, and another seed may miss it.

Nor was there a breach on those farms with branches and hostile farms, or with branches, an export cap and a shock; or on 269 measured homes under any of these six changes.
Most of those runs had a trial in them that passed unused awards on to other farms, and that was later taken out.
