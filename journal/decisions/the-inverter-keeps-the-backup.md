# The inverter keeps the backup

Date: 2027-01-08. Area: farm. Test: `tests/farm/test_backup.py`.

No real hardware was tried. The figures are from `tests/farm/test_backup.py`, on a battery of 200 kWh and 50 kW with a backup of 40.

## The problem

The controller kept the backup by estimating the charge. It counted discharge between the gauge's reports, and discharge that
no figure showed. It saved both counts and a floor in `gauge.json`, and probed a stalled battery with small commands.
Three bugs stayed open:

- a restart with an emptied disk behind frozen figures left 37.1 kWh of the 40;
- a battery that stalled near its backup stayed idle after it recovered;
- one wrong power figure was counted against the charge, and idled the battery.

They have one cause. A stalled battery and a frozen one that obeys give the same samples, so every count that protects the
second starves the first. Only the inverter knows which it is.

## Options

| option | result |
|---|---|
| Another count or probe | Not tried: each of the earlier ones led to the next bug |
| Set the inverter's reserve, and refuse a backup without one | Safe, but no MQTT device or third-party driver of today would run. Not built |
| Set the reserve; with none, keep a margin | Chosen. With a reserve, the backup held in all 24 cases of frozen figures and restarts. With either, a battery runs within 30 s of a stall's end |
| With no reserve, stop once the *commanded* discharge has not moved the gauge | Not built. It would close the open case below, but for restarts. It is the old count again: a stall of a few minutes would idle a full battery until someone came |

## With no reserve

The margin is 375 s of full discharge and 1% of the battery: a gauge five minutes old and rounded, and a battery a minute late.
That is 7.5 kWh here, 3.7% of the battery, which earns nothing. Its cost in saving was not measured. It held in all 16 cases of
late and coarse gauges with stops, crashes and lost disks, and needs no file.

The margin is taken off the sample in the farm's control loop, so simulated farms have none. Taking it off every sample
would have made a full battery look short, and a battery inside the margin be refilled at any price. So a charge inside the margin
reads as just the backup, and the margin fades out above.

One thing is still watched, in memory: a gauge whose figure stays while the battery's *measured* power shows a long discharge. MQTT
needs it, since a charge that is sent only when it changes can't go stale by time. A fixed threshold would lock a battery whose gauge
rests at 100% for a while, so it is a quarter of the charge above the backup, if that is more than a sound gauge's error.

**What got worse.** With no reserve, an inverter whose power and charge both freeze while it obeys now spends its backup. The old count
stopped that unless the disk was lost. So can restarts behind a stuck gauge. A test is marked as open, and the installer is told to set the reserve by hand.

## Whose reserve is it?

Never lowering the inverter's reserve looked safest. But a backup of 100% for a storm would then stay for good if the power cut
restarted the controller. So with a backup the reserve is set to exactly that. With none it is left alone.

## A backup of the whole battery

`has_battery` went by the kWh above the backup, so such a battery got no limits and no plan, and stopped where it was. It is now planned
with a millionth of its size, since the planner divides by that. That alone would stop at 98%, because of the slack that keeps a coarse
gauge from cycling. The slack is now no more than the usable kWh.

## A trickle behind a stuck meter

An earlier entry held that stopping it would also stop a sound, coarse meter. It does not in the test: the trickle itself moves such a
meter's figure. It stops after 60 s of charging on one figure. The status shows a remark and no fault, since nothing is proved.

## Restarts behind a stuck gauge

An independent check found that with no reserve, each restart forgot the discharge that a stuck gauge had not shown: four restarts left 29 kWh of a backup of 40.
The logbook already has each quarter-hour's battery power and last charge figure, so a start now works the count out from it, and no file is added. The test's "stop" had
closed only the control loop; it now stops the whole program, which saves the logbook as a real stop does. A crash can still forget up to three minutes, and a lost disk all of it.
