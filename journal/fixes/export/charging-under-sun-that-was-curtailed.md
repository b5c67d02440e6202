# A farm charged from sun that the same turn curtailed

Date: 2027-01-10. Area: export. Test: `tests/control/test_export.py`.

**How it showed.** The check of the promises saw a farm charge with its whole surplus of 16.7 kW, and lower its solar from 41.6 to 31.2 kW in the same turn. It drew 8.3 kW on an award of 0. In the test's farm it was 60 kW.

**Cause.** Charging was bounded by the load under the present sun. The limit on solar was set afterwards, by the battery's measured power.

**Fix.** The step sets the limit, and then bounds charging again by the load that this limit leaves. If curtailment alone takes the draw past its bound, the farm does not charge.

**Cost.** In the test's farm only the first turn differs: 20 kW in place of 80. The ramp that follows is the same.
