# A level that came back to 1 as a quarter-hour began was not sent

Date: 2027-01-06. Area: live-loop.

**How it showed.** Found by its author while reading the code for [another fix](a-level-that-rests-at-1.md). If the last level of a quarter-hour was under 1, the next was 1,
and nothing was sold, no more was sent. The last signal lapsed, and farms kept to its hold until the next round, though the feeder had room.

**Cause.** Each quarter-hour judged afresh whether a signal was needed, and only a level of 1 that is heard lifts a hold.

**Fix.** A signal is also needed if the last one sent was under 1.

**Cost.** Signals for one more quarter-hour.

**Test.** `test_a_hold_that_ends_with_its_interval…` in `tests/live_loop/test_lost_at_rest.py`.
