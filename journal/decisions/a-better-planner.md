# A better planner at each farm

Date: 2027-01-08. Area: farm.

## The problem

A model with an ideal loop put a gain of 0.015 in four local changes, three times what learning together could earn. The planner valued leftover energy
at the day's lowest price, and took the last seven days as equally likely, working days and rest days alike.

## How it was measured

Figures are shares of the optimum in a run's second half, one run each, by a scorer from outside the project. Three tools were used:

- **The ideal model**: hourly plans, and a loop that cuts the least valuable charging. It has no sale.
- **The quick model**: the product's planner, bids, check and merge, with hourly plans, an ideal loop and 8% of farms deaf. It reads about 0.01 high.
- **`lowmere study`**, with two meters.

"Homes" are measured, in autumn; "evening" is the same with a cheap evening window; "businesses" are measured, in January; "dairy" is synthetic.
The models had 80, 80, 29 and 50 sites, and seed 0. Measured fleets have the same loads on every seed, so no load was held out.

## Each change by itself, in the quick model

| | homes | evening | businesses | dairy |
|---|---|---|---|---|
| the past week as it was | .915 | .899 | .873 | .922 |
| leftover value, discounted by 0.98 | .935 | .912 | .874 | **.912** |
| kinds of day | .918 | .899 | .908 | .922 |
| recent days, 0.4 | .920 | .905 | .876 | .922 |
| scenarios 15% wider | .916 | .899 | .873 | .922 |
| all four | .939 | .919 | .908 | .912 |
| all but the wider scenarios | .939 | .918 | .909 | .912 |
| all four, and a forecast of the sun | .943 | .926 | .908 | .924 |

Wider scenarios gain nothing. The forecast of the sun was the fleet's true mean solar, wrong by an invented 25% each day, so a real one may gain less.

## In `lowmere study`, seed 1

| | homes, 269 | evening, 269 | businesses, 29 | dairy, 200 |
|---|---|---|---|---|
| the past week as it was | .917 | .890 | .867 | .935 |
| all four, with a discount of 0.9 | .935 | .907 | .898 | .934 |
| money over the whole run | +0.8% | +0.2% | +2.9% | **−0.7%** |

Money leaves out the last charge, which is higher with leftover value. These runs were made while farms still claimed room by their shiftable energy.

## Leftover value

| ideal model | homes | evening | dairy |
|---|---|---|---|
| the day's lowest price | .933 | .939 | .974 |
| plan the same day twice, which needs no state | .945 | .948 | .970 |
| three times | .948 | .949 | |
| carry it from plan to plan | .952 | .950 | .967 |

I hoped that planning twice would do. In a study of 30 homes it got .904 against .912, and it doubles the cost of a plan. So the value is carried, in memory only.

It costs dairy farms something. My guess was that on a feeder that is short of room every day, farms then bid to fill up for later days, and the sale's ceilings share
room evenly between them and farms that need it today.

| quick model | homes | dairy |
|---|---|---|
| a discount of 0.98 a day | .939 | .912 |
| 0.93 | .938 | .914 |
| 0.8 | .933 | .919 |
| 0.98, and at most 0.3 mean prices above the lowest | .934 | .918 |

No setting wins on both, and 0.9 is a compromise. The value starts afresh when prices halve, and while charging is held after a theft, since false prices would otherwise steer for days.

The loss was larger with no meter: 50 dairy farms under `frozen` fell from .825 to .814 in a study. It turned out to be all at farms with much solar,
so those now carry no leftover value.

| no leftover value where solar is over | dairy, no meter, in a study | homes, quick model | evening, quick model |
|---|---|---|---|
| never | .814 | .932 | .911 |
| 0.35 of demand | | .932 | .910 |
| 0.3 | .821 | | |
| **0.2** | .825 | .929 | .909 |
| 0.1 | .826 | .928 | .908 |

The large fleets were not studied again after this.

## Kinds of day

My first guess was a calendar in local time. It failed, because by their timestamps the businesses rest on Fridays and Saturdays.

| ideal model | homes | businesses |
|---|---|---|
| no kinds | .933 | .909 |
| weekdays and weekends | .934 | .909 |
| weekdays, Saturdays and Sundays | .931 | .923 |
| likeness of the fleet's summed load, which would have to be published | .931 | .979 |
| likeness of the farm's own readings | .907 | .978 |
| likeness of its own level over some hours | .925 | .979 |

One odd day a week ago became a kind of its own, which hurt homes. Leaving each day out of its own kind mended that: with the other changes in, homes went from .940 to .949,
which is what they get with no kinds, and businesses from .978 to .972. The time zone is used only to line days up across a change of the clocks. That is tested, and its gain was not measured.

## Not built: a new farm's start from the fleet's shape

| ideal model, every farm held to that history | homes | dairy |
|---|---|---|
| six hours of its own; with the fleet's shape | .897; .872 | .859; .953 |
| one day; with the fleet's shape | .930; .920 | .967; .971 |

It would gain a dairy farm a tenth of one day's saving, once, and it harms homes. `lowmere farm import` already gives a new farm its real week.
