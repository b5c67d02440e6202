# A reading that waited through a pause counted as new

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_guard.py`.

**How it showed.** By reading, after an independent review asked that each of a farm's figures have an age. A controller that is paused just as a read ends would steer by it on waking.

**Cause.** Only a timeout bounded a read, and that does not fire for an answer that has already come.

**Fix.** The layer above the drivers refuses a reading that was asked for over 10 s ago, by the clock. MQTT and Home Assistant already refuse an older figure for the grid.

A time for each figure was not added: Modbus gives none, and no wrong result was found within 10 s. Ten real controllers on a virtual clock ran a full
feeder through a step of 120 kW and back, on two seeds. The figures are parts of the cap.

| 10 s old | the quarter-hour's mean | from 30 to 60 s after the step |
|---|---|---|
| neither | 0.976, 0.976 | 0.985, 0.989 |
| the grid's figure | 0.968, 0.975 | 0.990, 0.989 |
| the battery's | 0.964, 0.971 | 0.982, 0.982 |
| both | 0.964, 0.970 | 0.982, 0.992 |

A late meter can still take a farm over its own connection for those seconds, which no stamp would prevent.

**Test.** `tests/drivers/test_guard.py`.

**Cost.** None.
