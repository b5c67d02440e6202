# Behind a frozen gateway, the battery ran blind

**How it showed.** An independent check of farms and meters had a gateway go on publishing its last state, taken while the battery was idle. Commands still got through.
The battery charged at 100 kW for as long as it was watched, which with a new load made 210 kW on a connection of 140. In fallback it spent its backup (FRM-4, P8).

**Cause.** A meter was taken for stuck only if it failed to follow the battery's *reported* power, which was frozen too. A battery that seemed to ignore its commands was reported, and commanded still.

**Fix.** `BatteryResponse` counts the time for which the battery is told to move while neither figure changes. Once that passes its response time and the figures' lag, the battery is not run that way until one changes.
That is no longer than the taper towards the backup, so the backup holds.

**Gaps that an independent check of this fix found**, since closed:
- A meter's figure that was missing for a moment counted as a change, and gave the battery its blind time again. It no longer does.
- A pause of the controller counted in full, which idled a sound battery behind a steady meter. Only time under a command counts now.
- Near the backup, withheld discharge was not reported, since a battery may refuse there. It now is.
- With only the inverter's figures frozen, the backup was still spent: 38.8 kWh of 40. Discharge that is commanded, and that those figures don't show, now comes off the charge until they change. A clean stop saves that.
- That was first saved within the gauge's count, which only a new charge ends, so a battery that had merely stalled stayed idle. It is now saved apart.

**Tests.** `test_a_gateway_that_freezes_every_figure…` in `tests/farm/test_doubts.py`, and those after it.

**A test that changed.** `test_a_battery_that_stops_by_itself…` required that such a battery is still commanded, behind a meter that shows one figure. Those are a frozen gateway's samples exactly.
It now requires the same faults throughout, and the command as soon as the meter moves.

**Cost.** A battery that stopped by itself, behind a meter that shows one figure, is not commanded again until the meter moves. Before its response time is measured, a battery can run blind for 75 s, and a restart of the controller gives it that again.

## Still open

After a crash that count is lost. The saved floor holds for five minutes, and then the gauge is believed, since a sound one has reported by then.
Keeping to the floor until the gauge's figure changes is left to try. It would idle a sound battery whose floor was low, and whose figure therefore never changes.
`test_a_restart_behind_frozen_figures_does_not_spend_the_backup` is expected to fail for a crash.

**Caused by this fix.** A battery that stalls under a command to discharge gives the same figures, and its charge is counted down to the backup too. An independent check found that it then stays idle
once it could run, until it is told to charge or its gauge moves. The fix is kept, since a spent backup is worse. Telling the two apart by the meter's answer to a step is left to try.
`test_a_battery_that_stalled_under_a_command_to_discharge_does_so_once_it_can` is expected to fail.
