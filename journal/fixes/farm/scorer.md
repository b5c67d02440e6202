# The scorer

Date: 2027-01-04. Area: farm.

A saving means little without two yardsticks: the most that could have been saved, and what farms get with no
coordinator. `lowmere report` and `lowmere compare` need both, for 900 farms and 14 days, in seconds.

## The optimum is a bound

The whole linear programme is too slow: 15 s in HiGHS for 900 farms and one day. Only the cap ties farms
together, so it is priced instead. For any tolls that are not negative, the farms' best savings with the tolls,
plus toll × headroom, are at least the optimum. HiGHS finds the tolls with a feeder's batteries pooled into 12;
each farm's own problem is then solved exactly by a backward pass over slopes. With 12 batteries or fewer on a
feeder the figure is exact. Otherwise it is an upper bound, so it can only understate a score.

| pools | window, 1 day | seconds | market, 7 days | seconds |
|---|---|---|---|---|
| 1 | 17,461.38 | | 66,924 | 0.2 |
| 12 | 17,461.38 | 0.07 | 66,874 | 0.7 |
| one for each battery (exact) | 17,461.38 | 15 | not run | |

On the market fleet 4, 12 and 30 pools gave the same figure to the cent. On 30 farms with the cap cut to 60%,
a test holds the bound within 0.5% of the exact optimum. I had planned to cache the tolls between the runs of a
comparison. At about a second a run, beside a study of a minute, that is not worth having.

What failed: a run that breaches the cap can end with more charge than the cap allows. The programme then has
no solution, and its tolls gave an "optimum" of 2e20. Now the optimum gets the room that the run took, in that
case only. A run that breaches can score above 1.

## Planning alone

It has a planner of its own, on the mean of the last week, so that a change to the farms' planner can't move the
yardstick. Uncoordinated batteries are the same with no share. Of the optimum, on three 900-farm fleets from an
outside generator and a 40-farm `lowmere fleet --drift`:

| | window | market | drift | 40 farms |
|---|---|---|---|---|
| between equal prices, wait | 0.635 | 0.954 | 0.833 | |
| charge now, but wait to discharge | 0.629 | 0.955 | 0.841 | |
| act now | 0.691 | 0.956 | 0.832 | 0.60 |
| act now, forecast 10% higher | 0.682 | 0.960 | 0.836 | 0.590 |
| act now, never discharge to keep the share | 0.724 | 0.957 | 0.840 | |
| **act now, and plan for the discharge that the share forces** | 0.695 | 0.956 | 0.832 | 0.647 |
| an outside scorer's planner | 0.695 | 0.960 | 0.846 | 0.655 |

Never discharging for the share earns more, but is not "inside the share", and breached 7 times on the window
fleet. The chosen one breaches 4 times there (peak 1.03 of the cap), where the outside planner does not. Shares
limit charging, and can't stop a large farm's own load from going over.

## Against an outside scorer

It shares no code with this one. Saving, peak, breaches and farms worse off were the same on all three runs.

| run | of optimum | outside | planning alone | outside |
|---|---|---|---|---|
| 120 farms, window, 168 rounds | 0.888 | 0.888 | 0.720 | 0.731 |
| 40 farms, drift, 336 rounds | 0.871 | 0.871 | 0.647 | 0.655 |
| 900 farms, window, 48 rounds | 0.942 | 0.932 | 0.782 | 0.815 |

In the last row the outside bound is the looser: ours equals the exact optimum above. Planning alone is another
planner, not only other arithmetic. It scores up to 0.014 lower over a week or more, and 0.033 lower over two days,
so Lowmere's lead over it looks that much larger here.

## Short runs

Each dispatch is scored against the optimum between its own first and last charge, and energy left in a battery
is not counted. Over 12 hours that can decide the result, and the report says so.

`make demo` ran 24 rounds, so it was scored on the first day's last 12 hours: 0.82 and 0.55 of the optimum on two
versions of the code, against about 0.9 to 0.97 for planning alone. Why the first day is that poor is not known yet.
It now runs 48 rounds and is scored on the whole second day: 0.99 against 0.96. That took 99 s on 2 cores of a
busy machine, against 61 s.
