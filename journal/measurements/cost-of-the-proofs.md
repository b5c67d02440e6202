# What the range proofs cost, and what one farm can still do

Date: 2027-01-05. Area: tests.

All figures are shares of the optimum from `lowmere study` on outside fleets, by an outside scorer, one run each.

## Hostile farms

Four farms spoil sums for 48 rounds each: false peaks, understating, garbage and overstating. At a4e43c2:

| fleet | no hostile farm | hostile | before the proofs, no hostile farm |
|---|---|---|---|
| `window`, 900 farms | 0.906 | 0.906 | 0.907 |
| the same with a meter | 0.928 | 0.928 | |
| `autumn`, measured | 0.679 | 0.661 | 0.688 |
| the same with a meter | 0.882 | 0.883 | |

No run had a breach or a refused round. On `autumn` we read the names: the three farms that spoilt their draws were named in all of their 48 rounds. The only others
were named while the faults file had farms send impossible updates.

## The loss on `autumn` was mostly noise

We guessed that the margin for rounding had cost it, though that is only 26 kW of 13,450. Runs with training off, and other seeds for the noise, said otherwise:

| `autumn`, no meter | |
|---|---|
| before the proofs | 0.687, 0.686, 0.692, 0.660 |
| with them | 0.655, 0.674 |
| with them, and no margin for rounding | 0.685, 0.665 |
| with them, and the change below | 0.695, 0.704, 0.704 |

The demand margin kept a fading maximum of how far recent demand ran above its mean. Both come from the noisy sum, whose noise has a long tail,
so one large draw raised the margin for days. An error now counts at once, but is remembered only if two sums in a row show it, or if it is more than six
times the noise. A smaller margin is also less protection from a shock on a feeder with no meter; the tests of hard fleets still pass.

## One farm was worse off

With a meter, two of three new seeds of `autumn` had a farm that lost money. The one that we traced lost 3.81 over the run. It drew power only at night and exported
by day. The planner valued what is left at its horizon at the day's lowest import price, which after wear is more than that farm could ever get for it. So it filled its
battery and kept it full. That value is now at most the best gain from discharging on that day's load. Neither seed has such a farm now, and their shares rose by 0.001 or less.

## Not done: lies within range

The farm with the widest connection was made to put every draw at the bottom of its range (`spoil` with `lowest`). These are the first 48 rounds, with training off and no meter, at a4e43c2:

| fleet | its range | breaches | peak, of the cap |
|---|---|---|---|
| `window`, 900 farms | 2,208 kW of 45,000 | **1** | 1.002 |
| `autumn` | 1,133 kW of 13,450 | 0 | 0.783 |

**So one farm can still cause a small breach with no meter.** The other fleets, whole runs, and the number of colluders that it takes are not measured. Two ways are untried:

- A firm candidate's worst-case draw in an open slot counts no sun, so it is never negative. Its range could start at zero, at no cost to honest farms.
  That would take 531 kW, or 1.2% of the cap, from this farm's lie, and make the rounding finer.
- The widest range could enter the reserve. That costs saving in every round.
