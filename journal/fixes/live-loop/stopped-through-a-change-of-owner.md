# A new owner gave away the room of farms that had stopped

Date: 2027-01-06. Area: live-loop. Test: `tests/live_loop/test_farms_that_return.py`.

**How it showed.** Found by its author while [keeping room for farms that restart](farms-that-restart-under-a-signal.md). If the owner changed while they were stopped,
the level rose after 30 s, and the draw was over the cap when they started again (SIG-4).

**Cause.** Only the last owner had seen them leave.

**Fix.** The live record holds the batteries' kW that the owner expects back. A new owner keeps room for that much, among the farms that it has yet to see, until they have missed a whole round.
The farms' names are not stored, since the record is written every second.

**Cost.** Farms that have long been away can stand in for those that have come back, so the room may be kept for up to two rounds too long. The live record gained `away_kw`.
An older record reads as 0, and an older program skips it.

**Tests.** `test_room_is_kept_for_farms_that_stay_stopped…` in `tests/live_loop/test_farms_that_return.py`, and `test_nor_does_a_new_owners` in `tests/coordinator/test_between_rounds.py`.
