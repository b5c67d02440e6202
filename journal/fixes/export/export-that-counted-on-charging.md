# Export jumped when Lowmere ended the charging that it counted on

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_export.py`.

**How it showed.** A reading of the results found it, and an independent check ran it: `to-share` took export to 344% of its cap.

**Cause.** Leases fit the net export, so they counted on neighbours' batteries. Nothing cut them when those were stopped.

**Fix.** Charging that a signal or an order ends is reserved against the export cap in the same signal, and an order sends that signal at once. The highest second is now 113%. A probe of the meters is given up if it would be curtailed away.

Reserving all granted charging, all the time, was not built. It would throw away sun while the feeder imports, and a sum of draws doesn't show the charging. So charging that ends at a farm's own wish, or because that farm alone lost the signal, is still a step in load, which the loop makes up for within the quarter-hour.

**Test.** `test_an_order_that_ends_charging_cuts_the_export_that_counted_on_it_at_once` and the next, in `tests/live_loop/test_export.py`.
