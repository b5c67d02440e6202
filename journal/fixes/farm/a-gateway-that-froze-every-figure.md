# Behind a frozen gateway, the battery ran blind

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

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

**Since then.** [A crash](a-crash-behind-frozen-figures.md) lost that count, and [a battery that stalled](a-battery-that-stalled.md) was counted down to its backup and stayed idle.
