# A farm took room that had since gone to others

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_late_signals.py`.

**How it showed.** Found by an outside check of the live loop, on the real programs. Two batteries were told to charge about 2 kW more, 10 and 13 s after every replica had gone. This may be what [an earlier sighting](two-sightings-on-a-busy-machine.md) was.

**Cause.** Their awards had held them under their grants, and then their own load fell. A grant lasted 25 s whether it was used or not, but the owner shares unused room out again at its next tick. A farm that missed that tick could still take it. In the model, with half the farms deaf, the draw reached 110% of the cap.

**Fix.** Between signals, charging does not rise. The exception is a signal that had room for every battery's full power, since no other farm can need that room.

**Tried.** Lowering the grant to the setpoint made the farmer's page blame an idle feeder, as an independent check found. With no exception, a battery on an idle feeder found curtailed sun more slowly, and a test of that failed. Ending the unused part after 12 s leaves a gap, since ticks are 10 s apart.

**Test.** `test_farms_that_miss_signals_do_not_take_room_that_has_since_gone_to_others` in `tests/live_loop/test_late_signals.py`, and `tests/live_loop/test_grant.py`. One test there expected the late rise, and now forbids it.

**Cost.** Where the batteries' power adds up to more than the free room, a battery waits up to 10 s to charge more. Studies take one step for each signal, so they can't show that cost.
