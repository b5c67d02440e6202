# A battery that starts late

Date: 2027-01-08. Area: farm.

**The problem.** Every battery gets the same increments, so on a full feeder one that starts late stays behind. Only cuts, which are in proportion, bring it level.
It was listed as a bug that never ends under a steady load. Its test asks for 80% of the others' power within two minutes.

**The result.** It does end, in minutes to half an hour. No signal that is safe by construction can end it in two minutes at a fair price. The signal is unchanged, and this is now a stated limit.

## How long it takes

One battery starts 100 s after the rest. Its power, as a part of theirs:

| | after 2 minutes | 8 | 16 | 28 | 40 |
|---|---|---|---|---|---|
| ten real farms whose machines switch, two meters | .27 | .85 | 1.00 | 1.01 | |
| a load that never moves, meters with 0.3% of noise | .14 | .29 | .43 | .54 | 1.00 |
| the same with 0.01% | .02 | .06 | .11 | .20 | 1.00 |
| the same with no meter | .07 | .35 | .59 | .78 | .87 |

Switching loads and the live sum's noise bring small cuts all the time. With meters, the half-hourly probe of their gain cuts all charging, and so levels it exactly.
A farm loses only while the loop holds charging under the awards, and the others use what it leaves.

## Why two minutes can't be had

The owner can't know that a battery is behind, since that is a farm's draw (P5). Nor can it know that the others will leave an increment unused.
So a battery with a part `w` of all batteries' kW can be given at most `w` of the measured headroom, once in 10 s. To reach 0.8 of its share, it needs headrooms that add up to 0.8 of all charging.
Over 12 signals, that is a fifteenth of the room, and it must be left free at all times. On `window` that would cost about 0.03 of the optimum.

## What was tried or weighed

| option | result |
|---|---|
| Top up a full feeder's cuts to 2% of the cap every 30 s, if the quarter-hour can make that up | No change with switching loads. With none, .53 after 28 minutes, against .11 |
| The same, always | The dips disturbed the check of the meters. With both 15% low, a quarter-hour reached 100.3% of the cap, where it had stayed under. A battery that ignored commands lost its report |
| A cut, and in the same signal an increment of what the cut should free | Not built. If the charging farms miss that signal and idle ones hear it, it releases room that nobody measured |
| A farm that is behind asks for a whole cut | Not built. It tells the owner when that farm charges, and among 900 farms one always asks |
