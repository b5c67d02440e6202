# Holding the allowance against a live meter

Date: 2027-01-04. Area: farm.

**Problem.** The simulator knows each quarter-hour's mean load at its start, and sets the battery once. A real farm
knows only the load at this instant, and a milking plant starts in a second. The check's bound on a farm's draw
holds only if charging never lifts the interval's mean above the ceiling.

**Choice.** Plan again at every sample, 3 s apart, and pass the result through `control/realtime.py`: back off at
once, give back what this interval has charged if the mean would otherwise end too high, and take as the load the
worst of the last 15 s.

## Options

`benchmarks/live_meter`, one run each: 12 synthetic farms, whose quarter-hours keep their means while the load
switches about every four minutes, always just after a sample. That pattern is invented, not metered. An interval is
*over* if its mean draw passes both the ceiling and the farm's own load by 1% of the share. *Worst farm* and
*worst sum* are the largest such excess, of one farm and of the twelve, as a part of their shares.

Seed 0, two days, load ±40%, allowance 0.1:

| | intervals over | worst farm | worst sum | kWh discharged into the grid | saving |
|---|---|---|---|---|---|
| the simulator, with steady load | 0 | 0 | 0 | 0 | 373.5 |
| set once, from the first sample | 7.1% | 68.8% | 14.96% | 303 | 279.8 |
| back off, but give nothing back | 0.8% | 15.7% | 2.09% | 9 | 367.2 |
| **the live loop** | 0.0% | 0.0% | 0.00% | 9 | 368.1 |
| the live loop, meter 6 s late | 0.0% | 0.3% | 0.03% | 29 | 356.2 |
| the last sample alone as the load | 0.0% | 0.0% | 0.00% | 8 | 372.4 |
| the same, meter 6 s late | 1.0% | 3.3% | 0.36% | 3,922 | −763.3 |

Seed 1, one day, load ±70%, allowance 0.04:

| | intervals over | worst farm | worst sum | kWh discharged into the grid | saving |
|---|---|---|---|---|---|
| the simulator, with steady load | 0 | 0 | 0 | 0 | 231.8 |
| set once, from the first sample | 10.5% | 87.8% | 14.01% | 377 | 100.1 |
| back off, but give nothing back | 3.8% | 41.0% | 6.02% | 11 | 210.4 |
| **the live loop** | 0.3% | 3.5% | 0.61% | 11 | 215.5 |
| the live loop, meter 6 s late | 0.5% | 3.3% | 0.63% | 35 | 206.2 |
| the last sample alone as the load | 0.2% | 3.1% | 0.47% | 11 | 228.7 |
| the same, meter 6 s late | 4.2% | 3.8% | 0.86% | 2,016 | −345.8 |

Backing off is not enough: energy charged before the jump is already in the mean. The last sample alone saves 1 to 6%
more with a perfect meter. But the load is the meter less the battery, so with a late meter the battery chases its own
steps, swings, and loses money. Meters on MQTT are late as a rule, so we pay for the 15 s.

### Making up soon

The tables above are of a helm that spread what it had to make up over all the rest of the interval. Its property test
passed, but a search of loads that jump between extremes showed the property false: 2.1 kW over a ceiling of 60 with
no jump after minute 11, and 3.4 kW with none after minute 13. We had blamed late jumps alone. In fact the later load
may be too high to make up under, or too low to discharge into. A mean that is over the ceiling is now made good within
30 s. The worst of 6,000 such loads is then 0.06 kW, and the last minute has a property of its own.

| making up soon | intervals over | worst farm | worst sum | kWh discharged into the grid | saving |
|---|---|---|---|---|---|
| seed 0, the live loop | 0.0% | 0.0% | 0.00% | 9 | 368.2 |
| seed 0, meter 6 s late | 0.0% | 0.3% | 0.02% | 29 | 356.2 |
| seed 1, the live loop | 0.1% | 1.3% | 0.11% | 11 | 215.1 |
| seed 1, meter 6 s late | 0.1% | 1.5% | 0.13% | 35 | 206.0 |

## Believing the meter

The first rule called a meter stuck only if charging *rose* behind one figure. An independent check froze it under a
battery that was already charging, which went on for an hour at 100 kW over the ceiling. A steady load on a coarse
meter looks just the same, so `farm/live/meter_judge.py` asks: after 30 s of one figure the battery eases off by 1%, then 3%,
9%..., until the figure moves. The meter is stuck if the battery's *own* figure has plainly moved, and 15 s later the
meter's has not. Mean charging, of 40 kW, under a perfectly steady load and a meter in whole kW:

| | before | now |
|---|---|---|
| a prompt meter and battery | 40.0 | 39.6 |
| a battery that ramps by 10 kW a minute | 39.5 | 39.5 |
| the meter 6 s late | 40.0 | 38.3 |
| the battery's figure 6 s late | 5.6 | 5.6 |

One wild sample used to spoil the interval's mean and the logbook. A fixed bound would idle a farm that has outgrown its
share, so a figure of ten times the share, the battery and anything of late is ignored only until it has lasted 15 s.

## Late figures

The last row above was a defect. With the battery's figure late, each step up looked like a jump of the load, so the
battery backed off and charged for one sample in seven. A late meter did the same to each step down. The helm now learns
whether the meter shows the battery's steps at once. If not, it takes the load to have stayed, as far as the battery's
figures and setpoints of the last 13 s can explain the meter. The same test, in kW of 40:

| late by | 3 s | 6 s | 9 s | 12 s |
|---|---|---|---|---|
| the battery's figure, before | 5.6 | 5.6 | 5.6 | 5.6 |
| the battery's figure, now | 39.9 | 39.9 | 39.9 | 39.9 |
| the meter, before | 38.9 | 38.3 | 31.0 | 23.9 |
| the meter, now | 39.7 | 39.1 | 37.6 | 37.2 |

Three tries failed a search of loads that jump between 0 and 100 kW, with two minutes to make up for the last jump:

- Tallying the guessed figures too put the mean up to 2.0 kW over the ceiling, since a hidden change was booked to the
  battery. The tally now counts the figures as they come.
- A meter 12 s late put it 1.2 kW over, and always had: an interval opened with the credit of the one before.
- Allowing for the unseen seconds by the battery's own setpoint made it chatter between −2 and −33 kW. The slack is now
  13 s of the interval's highest load.

The worst that a hill-climbing search now finds, with either figure up to 12 s late, is 0.001 kW over. The same search
showed the last-minute property false by 0.19 kW after many jumps, with prompt figures. Making up in 15 s, not 30, brings
that to 0.03 kW. With a late figure it stays at 30 s.

| `2918664` | intervals over | worst farm | worst sum | kWh discharged into the grid | saving |
|---|---|---|---|---|---|
| seed 0, the live loop | 0.0% | 0.0% | 0.00% | 9 | 368.2 |
| seed 0, meter 6 s late | 0.0% | 0.0% | 0.00% | 28 | 362.3 |
| seed 0, battery 6 s late | 0.0% | 0.0% | 0.00% | 9 | 367.9 |
| seed 1, the live loop | 0.1% | 1.3% | 0.11% | 11 | 215.1 |
| seed 1, meter 6 s late | 0.0% | 0.7% | 0.06% | 35 | 208.2 |
| seed 1, battery 6 s late | 0.0% | 0.5% | 0.04% | 11 | 215.7 |

The last sample alone no longer swings under a meter 6 s late, and saves 1 to 6% more (366.6 and 221.5). We keep the
worst of 15 s as slack: the benchmark's lag is fixed and its battery obeys at once, and no real device has been tried.

## Cost

`benchmarks/farm 200`: 188 MB, as against 185; an idle hour takes 2.0 to 2.3 s of CPU, as against 0.8. On SunSpec with
6 s rounds it was 188 MB and 29 s an hour. Killed there, the battery stopped by itself after 12 s. The simulator still
sets once: 9,600 random dispatches were identical before and after, at 203 and 205 µs each against 199 and 226.

## Also decided

- **The status comes over a Unix socket**, and the logbook is written every three minutes, to spare an SD card. Old rows
  go by count and not by age, so that a wrong clock deletes nothing.

## What is weak

- The mean can still end over the ceiling, as in 0.1% of intervals above: a jump in the last minute or so, or beyond
  the battery's reach, can't be made up for. The check's reserve has no term for it.
- A figure more than about 12 s later than the other can still cause swings. The benchmark's battery obeys at
  once; a real one ramps.
- Lateness is learnt from the battery's steps. Two figures that are equally late look prompt, and get no slack.
- A frozen meter goes unnoticed under a trickle, and a wild figure that lasts 15 s is believed.
- A silent solar inverter counts as no sun, so by day the farm's demand is then recorded too low. If the
  farm exports, its battery idles. [Since fixed](../drivers/a-silent-solar-inverter.md).
