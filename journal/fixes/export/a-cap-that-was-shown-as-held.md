# A cap on export that could not be held was shown as held

Date: 2027-01-10. Area: export. Test: `tests/timed_caps/test_api.py`.

**How it showed.** In an independent check of the caps, one farm of ten had no limit in its driver. `caps add` took a cap of 100 kW on its branch, `caps list` showed nothing amiss, and the branch exported 148.

**Cause.** The API counted only sites that are listed as not curtailing. And the live loop made a constraint only for a usual cap, so nothing measured the timed one.

**Fix.** The API also counts farms that report `limit` or `solar`, and those that did not show by day that they curtail. A farm whose inverter ignores a limit now reports `limit`. A summed branch has a constraint on export while it has any such cap. A farm that only can't curtail no longer has its limit on import marked as not held.

**Cost.** Around dusk a sleeping inverter has not shown that it curtails, so `caps add` may ask for `--insist`.
