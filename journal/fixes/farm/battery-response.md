# Batteries that answer late, or never

Date: 2027-01-05. Area: farm.

**Problem.** An outside check drove the real programs against a physical plant. With commands 30 s late and `response_s` left at 5, the
draw swung between 34% and 114% of the cap, and nothing was said. A battery that charged at full power whatever it was told was shown as
discharging. [An earlier benchmark](../live-loop/slow-batteries.md) had guessed at the swing, but looked only at quarter-hour means.

**Method.** `tests/live_loop/battery_plant.py` runs ten farms' real programs and the regulator on a virtual clock, for the first quarter of a
cheap hour. The whole bold allowance would take it to 125%. Figures are the draw from 120 s on, in % of the cap, for seeds 0 to 2.

| batteries | the regulator allows for | mean | sd |
|---|---|---|---|
| 30 s late | 5 s, as before | 73 | 42 to 43 |
| 30 s late | a fixed 60 s | 73 to 74 | 38 to 39 |
| 30 s late | a fixed 60 s, as an upper bound | 92 | 4.2 to 5.0 |
| **30 s late** | **what farms report, as an upper bound** | **95** | **3.3 to 4.0** |
| prompt | a fixed 60 s | 92 | 2.3 to 2.9 |
| prompt | what farms report | 98 | 1.2 to 1.6 |

A high default would cost prompt batteries six points of the cap. So farms measure their delay.

## A wrong guess: too long is safe

The guide said that a `response_s` that is too high costs little, and I built on that: a battery that has yet to answer counts as 60 s. It is true
only for batteries that answer within one period. With others the Smith predictor counts a change twice, once in the reading and once as still
to come, and the loop swings as badly as with a setting that is too low. On a plain model of the feeder, batteries of 18 s under a setting of 35 gave an sd of 29
points, and 33 s under 45 gave 34. I found this only by running the fixed 60 s as a yardstick.

The regulator now takes the figure as a bound. A reading may show any level sent from 5 s to that long before it, and the level moves only as far as is
right whichever it shows. Those two cases fell to 1.9 and 2.3. At 5 s nothing changes. A bound that is too low is a little worse than before:
33 s under 25, with batteries 30% stronger than expected, went from 5.0 to 9.2.

## Measuring

Whenever the battery moves, each delay from 5 to 60 s is scored by how well the setpoints of that long ago explain the samples before and after. Samples
in which it stands still are not used, since a battery that is full would then look ever slower. There is no test step: the first charge is one.

A farm's report has three states, because "unknown" means two things. A battery that has never been told to move is no part of the loop, and counting it as
slow would hold a feeder at 60 s for as long as a tenth of its batteries are full or in shadow mode. One that has been told to, and has yet to answer, counts as 60 s.

The slowest report would let one farm cost the others 5% of the cap, and the median would ignore a slow half. The owner leaves out the slowest tenth of the
kW, and always one farm. These two alternatives were reasoned, and not run.

At the farm, the delay lengthens the taper towards the backup. Without that, batteries 30 and 55 s late spent some of it when asked to discharge as an
interval ended. It also slows the making up of a mean that is over the limit, which changed nothing in the runs above.

## Ignoring commands

The power is held against all setpoints of the last 65 s, and not against the measured delay, so that a battery which turns slow is not accused. The price
is [a miss](../../../docs/known-issues.md#farms-and-simulators) while the setpoint keeps passing what the battery does anyway. The controller goes on commanding it.

## Two bugs against P8

- **A command could outlive its signal.** It now runs out 29 s after the signal was issued, at the latest. That shortens it only once the signal is 14 s old.
  A SunSpec device then has its timer armed again, through zero, at each of up to four commands.
- **A late meter's excess came off the present setpoint**, which may have risen since. It now comes off the lowest of the last 15 s, unless it is under 2% of
  the connection, which may be noise. With a 60 kW connection and a new load from 0 to 60 kW every 9 s, of 90,000 samples:

| | still above what caused the excess | charging over the connection, with the load unchanged | mean charging, kW |
|---|---|---|---|
| figures on time | 0 → 0 | 0 → 0 | 16.7 → 12.7 |
| the meter 6 s late | 3,096 → 0 | 14,002 → 12,357 | 14.1 → 12.2 |
| the meter 12 s late | 4,350 → 0 | 16,238 → 15,033 | 15.6 → 14.2 |
| the battery's figure 6 s late | 0 → 0 | 270 → 268 | 16.8 → 13.3 |

Applying the rule only when lateness has been detected kept the 16.7 kW, but left 87 and 61 samples that did not back off. Using the battery's lowest figure
too raised the last row's 270 to 1,446. The middle column can't be cured: those samples come before the meter shows anything.

## The longest time over the cap

`benchmarks/live_loop` has that column again. As it was when it was dropped, it left out a step in load that the simulated meters add and the regulator answers,
and so gave 225 and 310 s for prompt batteries. On the draw that the meters measure, with 24 spiky farms, two evenings and seed 0, it is 30 s with and
without a jump in load, and 65 and 85 s with slow batteries set to 35. None breached.
