# Going to the shares ended a required discharge

Date: 2027-01-06. Area: farm. Test: `tests/protocol/test_heard_caps.py`.

**How it showed.** An independent check of [the fix for an unchecked cap](../cap-check/a-scheduled-cap-that-was-never-checked.md) had half of a feeder's farms without batteries. Required discharge held it at 226 kW under a cap of 240.
When an unchecked cap of 230 began, every battery stopped, and it drew 278. Before that fix it drew 210. An order to fall back had always done the same.

**Cause.** In fallback a farm dropped its outcome's required discharge, since the forecast behind it may be days old. But shares alone don't keep a cap, and this forecast was fresh.

**Fix.** In fallback a farm keeps to both, until the outcome is two hours old.

**Test.** `test_it_goes_on_with_the_discharge…` in `tests/protocol/test_heard_caps.py`.

**Cost.** Batteries give more in those hours, which was not measured. With hourly rounds nothing changes for a farm that is cut off.
