# The level rose into the room of batteries that had reported a fault

Date: 2027-01-06. Area: live-loop. Test: `tests/live_loop/test_farms_that_return.py`.

**How it showed.** Found by its author while [keeping room for farms that restart](farms-that-restart-under-a-signal.md). In a model, two thirds of the batteries stopped for a minute while
their farms stayed connected. When they started again the draw was 124% of the cap (SIG-4).

**Cause.** The live loop knew only who was connected, though farms report the faults that idle their batteries.

**Fix.** A farm that reports such a fault counts as away (`feedback/absences.py`). The report comes 20 s late, by when the level has risen, so the level is cut again.

| the fault lasts | 10 s | 20 s | 30 s | 40 s | 60 s or more |
|---|---|---|---|---|---|
| peak in the model, of the cap | 112% | 122% | 108% | 102% | under 99% |

Shorter faults are [still open](farms-that-restart-under-a-signal.md#still-open).

At first the room was given up at the second outcome, as for a farm that has left, and was never kept for a fault from before the owner's first level. An independent check
took real farms to 121% and 119% of the cap that way. Such a farm misses no round and is still awarded, so its room is now kept for as long as it is connected and reports the fault.

That first made charging slow to come back: in an outside trial with real programs, the draw was still 81% of the cap 70 s after the farms' broker had returned. A fault's end is reported 40 s late,
and the owner then waited 30 s more for the battery to be steered. It no longer does: `test_charging_is_soon_back…`. That trial then passed, and the one that had reached 121% peaked at 88%.
A farm that has just restarted reports at once, so it is still waited for. An independent check had taken the model to 122% without that: `test_but_not_before_farms…`.

**Cost.** While the feeder is full, the level's part of such a battery's kW lies unused until it is mended, however long that takes. A farm that lies costs no more than its battery could have charged.
The loss in saving was not measured. No format changed.

**Tests.** `test_room_is_made_for_batteries…` in `tests/live_loop/test_farms_that_return.py`, and `test_nor_into_the_room…` in `tests/coordinator/test_between_rounds.py`.
