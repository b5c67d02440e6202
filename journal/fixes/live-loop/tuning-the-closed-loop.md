# Tuning the closed loop

Date: 2027-01-08. Area: live-loop.

**Problem.** A model of the loop, with no rounds, promised shares of the optimum that the product then had to reach. This is where the real `lowmere study` lost against it, and what won that back.

**Result.** With no meter, all eight targets are met on seed 0. With two meters, four are missed: `window` at both sizes by 0.02, `drift` by 0.04, and `january` by under 0.01.

Every figure is one run, scored by the outside judge. The sums' noise moves one by about 0.005. Trials of one change skip the farms' training, which moved no share by more than that.
`win50` and `wint60` are `window` and `winter` at 50 and 60 sites.

## The table

Seed 0, and after a slash seed 1. None had a breach, a fault, a refused round or a farm worse off.

| | window, 900 | window | autumn | winter | small | january | drift | market |
|---|---|---|---|---|---|---|---|---|
| no meter, the last release | .82 | .74 | .52 | .33 | .28 | .54 | .89 | .97 |
| the loop, as first joined up | | .846 | .838 | .801 | .635 | .694 | .848 | |
| **no meter** | .904 | .860 | .870 | .851 | .686 / .688 | .731 / .708 | .856 | .974 |
| target | .89 | .83 | .84 | .84 | .65 | .68 | .84 | .96 |
| two meters, the last release | | .90 | .88 | .82 | .85 | .81 | .95 | .98 |
| **two meters** | **.904** | **.889 / .899** | .909 | .931 | .891 | **.847** / **.845** | **.923** | .975 |
| target | .92 | .91 | .90 | .91 | .87 | .85 | .96 | .97 |

The stresses, on seed 0, also with no breach, fault or farm worse off. Those with a * skipped training.

| no meter | | two meters | |
|---|---|---|---|
| summer | .851 | summer | .874 |
| quarter | .772 | quarter | .859 |
| window shock | .851 | autumn shock | .874 |
| autumn shock* | .761 | autumn bad_meter* | .902 |
| autumn jump* | .722 | autumn subtle_meter* | .904 |
| window connections jump* | .849 | | |
| market outage* | .763 | market outage* | .852 |
| window staged* | .866 | window staged | .933 |
| window hostile* | .850 | | |
| small hostile* | .613 | | |

On `small`, a lone meter gave .687, `guard = declared` .700, and a `delay_s` of 40 gave .660.
These runs came before surplus needed a grant, and before the change to the gain check below. After the first of those, `small`, `summer` and `window` each moved by 0.001 at most.

Only the two `hostile` cases refused rounds: 14%, while a farm declared more load than the cap. `autumn jump` and `autumn shock` peaked at 104% and 101% through load alone.
All seven cases of coincident peaks passed, at 85 to 97% of the cap.

## With no meter

Each row is one change, against the loop as it then was.

| change | small, seed 1 | january | wint60 | win50 | kept? |
|---|---|---|---|---|---|
| none | .642 | .697 | .687 | .815 | |
| **Sell the guard's room too** | +.034 | +.004 | +.017 | +.026 | yes |
| Sell with no limit at all | | | +.013 | +.018 | no: prices then rank nobody |
| Take every present reading for true in the live sum | +.011 | +.016 | +.022 | 0 | no |
| **A meter that seems dead reports its week's highest** (after the guard's sale) | +.010 | +.033 | +.021 | | yes |
| Take every reading for true (after the guard's sale) | +.014 | +.033 | +.028 | | no |
| A large farm charges up to its floor with no grant | +.014 | +.014 | | | no |
| Plans expect the room that floors take | −.002 | +.002 | | | no |
| The sale leaves that room out too | 0 | −.027 | | | no |
| The guard × 0.8; × 1.2 | −.103; −.034 | +.004; −.014 | | | no |
| Plans count on 0.8 even shares; on 1.6 (it is 1.2) | +.007; −.012 | −.001; −.011 | | | no |
| Plans count on 0.4 of the usual price; on 1.0 (it is 0.75) | −.003; +.003 | −.006; +.002 | | | no |
| Forecast from zero and repeated readings as they were read (after both kept changes) | −.001 | −.001 | −.003 | | no |
| That, and charge behind a meter that seems dead | +.005 | +.001 | +.004 | | no |

**The guard was withheld twice.** The sale left it out, and the live loop reserved it again. So room that idle, full or deaf farms left could go to nobody. The awards still fit the week's mean under the cap, which is all that P3 asks.

**Quiet homes looked like dead meters.** On the measured homes, 5.5% of readings are zero, and 13% repeat the one before. Such farms were absent from the live sum, each at its declared peak, and that took 5% of the cap all day.
Taking their readings for true gains a little more, but several meters that really die would then hide their whole load. With the week's highest in their place, they hide only a rise. A missing reading is still absent.
It also stops the list of absent farms from showing which homes are empty.

**Charging up to the floor for nothing** gained under 0.01 once those two were in. It is power that no cut takes back, so it was not worth a second kind of permission.

**My wrong guesses.** I expected the floors to be most of the loss, since they lift the sum by 8 to 16% of the cap on small feeders. But plans gain nothing by knowing of them.
And I expected the cleaned week, which fills doubtful readings with the worst, to mislead forecasts. It doesn't.

## With two meters: a miss

On `window` and `drift` the feeder is only 88 to 92% full in the cheap hours, and the signal hardly ever holds back. The awards bind. They must fit under the cap together, and these parts of them go unused:

- the awards of the 8% of farms that hear no signal, about 5% of the cap;
- the mean of the hourly sum's noise, 2.6%, which can't be taken off if the sum is to stay a bound;
- the gain check's cut, every half hour, about 1%.

| change, on `win50` with two meters (.893) | gain | why not |
|---|---|---|
| Sell 10% of the cap more | +.040 | The awards would no longer fit the week's mean: P3 |
| Sell the noise's mean | +.014 | The checked sum would no longer be a bound |
| Let a farm make up lost time, within its award's mean over the quarter-hour | +.010 | A battery would charge beyond its award for a while: P8 |
| No periodic cut | +.009 | Two meters that fall low together, with no jump of the batteries after it, would never be found |
| 0.4 or 1.0 of a rise in load comes off the award, not 0.75 | +.002, +.003 | within the noise |
| Plans count on 0.9 even shares; on 1.1 of the usual price | +.002 each, and +.002 together with the row above | within the noise |

Counting the same weekday of last week four times in a plan gained .010 on `january`, whose businesses rest at weekends, and lost .008 on `win50`. It would have to be learned for each farm, so it was left.

The model had no periodic cut and less noise, and it took the firm cap for the whole cap, so its deaf farms still charged a little. I did not measure that last difference.
Overselling is the one large lever, and the live loop would hold the cap under it: the run above peaked at 99.3%. It needs a new wording of P3, so it was left.

## A false alarm

On `autumn` with two sound meters, the gain check once convicted them of reading 18% low. Its four jumps had gains of .86, .85, .89 and .97, from the sum's noise alone.
A cut and its return share an end, so their errors are not independent, and the test overstated its evidence by √2. In a model of that feeder, full throughout:

| rule | false convictions, in four runs of 1,000 h | hours to find meters 15% low: median, longest of 30 | 11% low |
|---|---|---|---|
| as it was, with up to 4 cuts | 2 runs | 0.54, 1.06 | 1.06, 3.86 |
| less √2 | 0 | 0.56, 2.23 | 2.25, over 4 |
| less √2, and up to 6 cuts | 0 | 0.56, 1.19 | 1.14, over 4 |
| **less √2, and up to 8 cuts** | 0 | 0.56, 1.07 | 1.08, 2.31 |

Those times include the half hour before the first test, since no jump of the batteries starts one sooner there.

## A quicker study

| | |
|---|---|
| One plan, with its loop over cells in a function of its own, so that it is vectorised | 270 µs to 38, with values equal to 4e-15 |
| A farm's hour, under a profiler | 14 ms with the old check, and 7.6 with the small one, the live loop included |
| One step of 200 farms, with the sum and the owner, under a profiler | 0.24 ms |

The 7.6 ms still had the old planner inside training: numba's cache does not notice a change in a function that a cached one calls. With the cache deleted, a rerun of a day takes 0.33 ms, not 0.85.
What is left is spread thinly over small numpy calls. A study of 200 farms for two weeks takes about 260 s on one core.

The live sum runs without its pads, since those change no result: `tests/secagg` holds the plain sum to the protocol's. The step in load is added to the total, and not to each report, which a farm's range would clip.
With no meters, the faults file's `delay_s` makes batteries late, since a late sum or signal would only be dropped.
