# The check let an inverter refill its reserve unwatched

Date: 2027-01-09. Area: drivers. Test: `tests/farm/test_check_sound.py`.

**How it showed.** The installer was asked to set the reserve 2% above the charge. The inverter charged up to it at full power while the check awaited the answer: 300 kW on a connection of 250.
Found by an independent check of the farm.

**Cause.** Nothing can lower such a reserve but the installer.

**Fix.** A reserve that is set by hand goes no higher than the charge, and the battery must be seen to stop at it. Where the driver sets it, the check backs off from the connection at once, and gives back what was refilled.

An independent check of this fix found that a rounding error failed a sound inverter at 55%, and that a faulty one was run past a backup just below. Both are mended.

**Test.** `tests/farm/test_check_sound.py`.

**Cost.** By hand, the step first discharges up to 1% of the battery, which takes some minutes.

**Still open.** Where the driver sets the reserve, the check backs off only once the meter shows the refill: a test marked `still_open` briefly draws 80 kW on a connection of 69.
Keeping it at the charge wherever the connection has no room for the whole battery was not built. An inverter may round it up, and each such check would first have to discharge to it.
