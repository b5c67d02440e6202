# A sleeping inverter that can curtail raised an alarm each night

Date: 2027-01-09. Area: export. Test: `tests/farm/test_solar_limit.py`.

**How it showed.** With `curtail = true`, a sound inverter that left the network at dusk was a `solar` fault, and the co-op had `many_farm_faults`. Found by an independent check of the farm.

**Cause.** A silent inverter was taken to be asleep when it was read, but not when it was sent its limit.

**Fix.** A failed limit is no fault while the inverter is silent. The meter still shows one that is silent while the farm exports.

**Test.** `test_a_silent_inverter_that_takes_no_limit_is_a_fault_only_if_the_farm_exports` in `tests/farm/test_solar_limit.py`.

**Still open.** The farm counts as unable to curtail while it sleeps, since nothing shows with which limit it will wake. Under an export cap, an independent check still had `export_cap_unheld` each night.
Keeping the day's proof overnight was not built: an inverter that forgets its limit would then wake unreserved. A test marked `still_open` in the same file shows it.
