# A fleet with spiky, changeable loads

Date: 2027-01-04. Area: live-loop.

**Problem.** On 269 measured household meters Lowmere got 0.47 and 0.69 of the optimum, and on its own dairy fleet 0.90 and
more. Dairy farms vary independently, so their sum is nearly the same every day, and no test here could show that loss.
The measured readings are share-alike, so they can't be part of the project.

**Choice.** `lowmere fleet --spiky` (`fleet/switched_loads.py`) keeps 30% of the dairy load, and adds thermostats, occasional
machines, and heaters on time switches. One weather drives the heating of all farms, and the time switches close together, on some
days at another hour. Demand peaks at 0.9 of the cap, and shares go by herd. I set the constants by hand, in three tries, looking only
at the summary figures below. The first try had four switches, and steps twice as large as the measured ones.

269 sites; the spiky column is seeds 0 to 2. Errors and steps are parts of the cap.

| | measured, autumn | measured, winter | `--spiky` | dairy |
|---|---|---|---|---|
| a site's peak / its mean, median | 6.5 | 6.3 | 5.9–6.2 | 3.4 |
| a site's daily energy, spread / mean, median | 0.19 | 0.23 | 0.25–0.26 | 0.06 |
| a site's step between intervals / its mean, median | 0.58 | 0.55 | 0.53–0.56 | 0.16 |
| the fleet's daily energy, spread / mean | 0.13 | 0.16 | 0.13–0.15 | 0.005 |
| day-ahead error, r.m.s. (largest rise) | 0.069 (0.27) | 0.081 (0.39) | 0.093–0.103 (0.45) | 0.007 (0.05) |
| hour-ahead error, r.m.s. (largest rise) | 0.044 (0.22) | 0.071 (0.43) | 0.077–0.097 (0.45) | 0.010 (0.05) |
| the fleet's step between intervals, p99 (largest) | 0.21 (0.30) | 0.22 (0.39) | 0.22–0.31 (0.44) | 0.09 (0.11) |
| share of the optimum with no meter, before the live loop | 0.69 | 0.47 | 0.57, 0.42, 0.60 | about 0.90 |

The day-ahead forecast is the last week's mean at that time of day. The hour-ahead one adds that forecast's error of an hour before.

As on the measured fleets, planning alone in the shares breaches the cap: in 35 to 74 intervals of two weeks, by an outside scorer.
The fleet is a little harder to forecast than the measured ones. Its sites are more alike: the spikiest tenth peak at 8 to 9
times their mean, and the measured ones at 13. It has no empty homes.
