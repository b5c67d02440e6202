# A lapse at level 1 released more than the room that it had found

Date: 2027-01-06. Area: live-loop. Test: `tests/farm/test_signal.py`.

**How it showed.** [An earlier fix](the-part-of-firm-that-fits.md#farms-whose-loads-are-light) left it open. A farm drew 5 kW where 20 was usual, and the signal was lost at level 1.
It then charged 25 kW, where the owner had found room for its usual 10 (SIG-4).

**Cause.** A firm limit bounds the draw, so a light load leaves more room under it. The meters show only the total, in which other load may have taken that room. Level 1 set no hold.

**Fix.** Every signal sets a hold. At level 1 that is what the battery was charging, and the whole of its firm charging at its usual load, until another signal or a later round.
The owner and the protocol are unchanged. `lowmere farm status` shows that hold only while the load is light enough for it to bind.

**Cost.** A farm that is cut off at level 1 can't use the room that a light load or a sunny day leaves, until it is back. Two studies of 30 measured homes with meters, one with many cut off for days,
saved the same as before: 0.852 and 0.652 of the optimum. So that hold did not bind in them, and its cost where it does was not measured.
`withheld.json` is now written once in every quarter-hour with a signal, and a second time if the level then falls under 1. Its format is the same.
Version 0.3.0 skips `firm_part`, so a farm that is put back to it keeps to what it was charging until its next signal or round.

This fix also held farms back with no fault, in two ways: [a signal that ended](a-hold-with-no-fault.md), and [a usual room that shrank](../cap-check/a-usual-room-that-shrank.md).

**Tests.** `test_and_no_more_than_that_room…` and `test_that_outlasts_a_power_cut…` in `tests/farm/test_signal.py`.
