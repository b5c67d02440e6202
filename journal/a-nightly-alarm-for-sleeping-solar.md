# A sleeping inverter that can curtail raised an alarm each night

**How it showed.** With `curtail = true`, a sound inverter that left the network at dusk was a `solar` fault, and the co-op had `many_farm_faults`. Found by an independent check of the farm.

**Cause.** A silent inverter was taken to be asleep when it was read, but not when it was sent its limit.

**Fix.** A failed limit is no fault while the inverter is silent. The meter still shows one that is silent while the farm exports.

**Test.** `test_a_silent_inverter_that_takes_no_limit_is_a_fault_only_if_the_farm_exports` in `tests/farm/test_solar_limit.py`.

**Cost.** None. The farm still counts as unable to curtail while it sleeps, since nothing shows with which limit it will wake.
