# A farm that joined had the others discharge under the cap

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_load_shape.py`.

**Found by** an independent check of the fixes to privacy, on real programs. Eight farms drew 480 kW from 18:00, under a cap of 675 kW. A ninth joined, which drew 250 kW only before 17:00. Every farm then planned to discharge from 18:00, in the cheap hours. When the replica stopped, one discharged 12.5 kW "to relieve the feeder". With all nine there from the start, it stayed idle.

**Cause.** The required discharge went by [the kept load shape](../../decisions/limits-from-one-load-shape.md), raised in each four hours by the most that the new sum adds in any quarter-hour. That put the ninth farm's peak on top of the others', until the shape was replaced, which can take a week.

**Fix.** Discharge is required only in those four hours in which the summed load itself passes the cap.

**Cost.** Farms can tell whether each four hours has an overload, which the raised shape could hide. In four hours that have one, other quarter-hours can still be asked for discharge that they don't need.
