# A device that never shows a zero was locked out

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_modbus.py`.

**How it showed.** An inverter that reads back 100 W, or -1, never ran again after one busy answer. Found by an independent check of the fixes at the
farm, before any release.

**Cause.** A stop was confirmed only if every power register read 0.

**Fix.** An idle mode confirms it. Otherwise only a power that was lately written counts against it.

**Test.** `tests/drivers/test_modbus.py`.

**Cost.** None known.
