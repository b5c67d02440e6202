# A listing that locked a farm out

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_keeps_running.py`.

**Problem.** An independent check of the clients listed a Victron farm with an export of 100 kW. Its next start exited with 2, and so did every start after the listing was put back.

**Cause.** The driver was opened for the saved listing, before the farm connected. Any other task's error also ended the controller.

**Fix.** The driver is opened for `farm.toml`. A listing that it refuses is a fault at once, and idles the battery. A task that fails is logged and started again, and a turn that fails stops the battery.

**Cost.** Each change of listing opens a driver, which touches no device.
