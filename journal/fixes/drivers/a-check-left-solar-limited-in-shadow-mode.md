# A check left solar limited in shadow mode

Date: 2027-01-10. Area: drivers. Test: `tests/farm/test_check_solar.py`.

**How it showed.** An independent check of the farm's fixes ran `lowmere farm check` at dusk, on a farm in shadow mode whose feeder had an export cap. The farm stayed in shadow mode, and in full sun its panels gave 2 of 50 kW. With 0.7.0 they gave 50.

**Cause.** Under an export cap the check leaves the inverter at its present output, for the controller to raise. A controller in shadow mode writes nothing. A neighbour's own limit on export counted as such a cap too.

**Fix.** The limit is left only if rounds may count on this farm to hold one. They count a farm in shadow mode at its connection, so its limit is lifted.

**Cost.** A live farm whose logbook has been lost counts as one that never ran, so a check lifts its limit until its controller starts.

**Test.** `test_a_check_at_dusk_leaves_solar_limited_only_where_rounds_count_on_that`.
