# A signal that ended as not needed left a hold

Date: 2027-01-06. Area: live-loop. Test: `tests/farm/test_signal.py`.

**How it showed.** Found by an independent check of [the fix for a lapse at level 1](a-lapse-at-level-1.md), which caused it. Ten real farms were on a feeder with room to spare, and nothing had failed.
The owner stopped its signal at 20:00, and the sun came out. Batteries that had stored a surplus of 100 kW before that fix took 10 to 12 kW, and were held until 21:00.
[A second bug](../cap-check/a-usual-room-that-shrank.md) made the hold that tight.

**Cause.** The owner ended a signal that was not needed by falling silent at level 1, and a farm can't tell that from a lapse. The last signal was also still fresh
just after the next round had begun, so that round's outcome did not lift the hold.

**Fix.** A signal that has begun goes on until the next outcome, under a new owner too. A farm dates the hold of a level of 1 at the start of that signal's own round,
so any later round's outcome lifts it. The hold of a lower level is dated as before, and the protocol is unchanged.

**Cost.** Signals go on for up to three more quarter-hours. If a signal at level 1 is lost between a round's start and its outcome, that outcome lifts the hold,
though its check can't have seen load that came in that time. While the level stays at 1, `withheld.json` is written once in a round, and no longer in every quarter-hour.

**Tests.** `test_a_signal_that_is_no_longer_needed…` and the one after it in `tests/live_loop/test_lost_at_rest.py`, and `test_only_a_level_of_1…` in `tests/farm/test_signal.py`.
`test_a_hold_that_ends_with_its_interval…` expected silence after a quarter-hour, which was the bug. It now expects that after an outcome.
