# Grid charging after a dead or hung computer

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_endings.py`, `tests/farm/test_keeps_running.py`.

**Problem.** This was a known issue, and an independent check of the documents added the hang. SunSpec 124 and Huawei inverters kept charging from the grid switched on, for their own programmes to use.

**Cause.** The switch has no timer, and only a process that exited had it switched off.

**Fix.** It is switched on only while an unattended charge would fit every limit: see [the decision](../../decisions/states-that-outlast-the-controller.md). The controller also arms systemd's watchdog at each turn. It does that itself, since `WatchdogSec` in the unit would end a first compilation, and a farm that was rolled back to 0.7.0.

**Cost.** Where there is no room, such a battery stores only spare solar. The watchdog's messages were tested against a socket, and not against systemd.
