# The room at a farm's usual load shrank with today's load

Date: 2027-01-06. Area: cap-check. Test: `tests/farm/test_signal.py`.

**How it showed.** Found by an independent check, together with [a hold with no fault](../live-loop/a-hold-with-no-fault.md). Under a hold, batteries of 100 kW with a surplus of 50, 80 and 100 kW
took 46 to 50, 21 to 29 and 10 to 12 kW, and exported the rest.

**Cause.** The usual room was the firm limit less the usual load. But that limit had been cut to today's load plus the award. So the room fell by a kW for each kW that the load was lighter or the sun brighter.

**Fix.** The usual room is worked out with the award at the usual load.

**Cost.** None is known. It is still within the firm limit at the usual load, and the battery still keeps to today's limit.

**Test.** `test_that_room_does_not_shrink…` in `tests/farm/test_signal.py`.
