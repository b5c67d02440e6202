# A trial for the gauge

Date: 2027-01-08. Area: farm. Test: `tests/farm/test_backup.py`.

No real hardware was tried. Figures are from `tests/farm/test_backup.py`: 200 kWh, 50 kW, a backup of 40, and an inverter with no reserve.

## The problem

Two tests were open against P8. An inverter whose power and charge both froze while it obeyed spent its backup, and so did a stuck gauge whose
controller kept losing its disk. [A lease that is zero at boot](../../decisions/discharge-as-a-lease.md) ended both, but then no farm could discharge after a start.

## A wrong guess

That entry says that a frozen inverter and a stalled one give the same samples, so that no controller could stop the first and keep commanding the second.
Their own figures are the same. The farm's meter is not: pause an inverter that obeys, and the load seems to rise by its power.

## Options

| option | result |
|---|---|
| Believe the gauge at boot, and count commands | Not built. Each lost disk gives 6.4 kWh again, so four starts take 26 of the 15 above the backup. And a stall idles the battery |
| Zero at boot, renewed by any change | Not built. A farm that restarts while cut off has no room to charge, so it could never keep to its share |
| Count commands, and when they have used the lease up, pause for 75 s and watch the meter | Chosen. It ends the first bug. A stalled battery still runs within 30 s of recovering |
| At boot, allow just enough to move a sound gauge: 1.25% | Chosen. It ends the second: four starts take 10 kWh. A gauge that reports promptly never notices it |
| End a running lease at the margin | Chosen. A gauge that sticks in use then leaves the margin for the next trial |
| Save the lease, in place of counting it from the logbook | Chosen. The logbook has only measured power, so each crash behind frozen figures would get a new trial. It is written only while less than a trial is left |

No earlier test changed, but for losing its mark as open. On the real programs and the wall clock, the two trials that the first lease failed both pass:
after a step in load the feeder was over its cap for 23 s at most, and after the cap was halved, not at all once the time allowed had passed.

## What is left

- Each lost disk behind a stuck gauge costs one trial, so enough of them with no charging between will pass the margin. A controller with no memory sees what a new one
  with a sound gauge sees, and P4 needs that one to discharge. This is a stated limit.
- A load that steps during the pause can mislead it. A rise makes a stall look like a frozen gauge, which idles the battery until it next charges. A fall of the battery's
  own size, just as it stops, hides one lease; the fall in the load as discharge resumes then starts the count again.
- After a start, a gauge that reports only every five minutes can halt a full discharge for about three of them.

**A gauge that flickers.** An independent check stuck a gauge at 70.0 and 70.1 kWh in turn. Each change renewed the lease, and the battery ran empty against a backup of 30 kWh.
With no reserve, a figure now renews the lease only if it is half a step from both of the last two that did. Renewing only at a new low was the other option:
it needs a rule for when charging forgets the low, and a battery that something else charges would then be taken for stuck. A dead gauge that wanders over three or more steps still passes.

A second check broke that rule twice. The earlier figure was not saved, so three restarts spent the backup. And a sound gauge in steps of 1% was called stuck after three small cycles.
The rule is now that a step up counts only after charging, which needs no second figure. Wider wandering is an open bug. Holding each figure against the energy counted since the last is untried.
