# After a round with no sum, the live loop kept the last round's room

Date: 2027-01-06. Area: live-loop.

**How it showed.** Found by an independent check of the operator's tools. Two of nine farms restarted across a check, so the round had no sum. Its limit was far lower, and the draw fell,
but `status` still gave the room of the round before. The level rose from 0.43 to 0.73. At the next outcome the draw went to 119% of the cap, for 8 s (SIG-4).

**Cause.** Only a check with a sum wrote the live loop's rows. So the next outcome's span looked like no rise, and the level was not lowered for it.

**Fix.** A round with no sum writes them too. It has no bold room, and no room at all in a closed slot. Elsewhere its span is the last firm one, moved by what the change of allowance
lets all batteries charge. That is an estimate, since no sum shows it. With that alone, the check's case still reached 103% of the cap for 3 s.
So the next outcome also starts the level from 0, as at the end of fallback. The case then peaked at 97%, in one run.

**Cost.** At the next outcome, and at a change of owner before it, charging stops for the batteries' response time and takes about half a minute to rise.
The check's state gained `is_span_estimated`. An older state reads as false, and an older program drops it.

**Test.** `test_a_round_with_no_sum_tells_the_live_loop…` in `tests/live_loop/test_bids.py`, and `test_the_outcome_after_a_round_with_no_sum…` in `tests/live_loop/test_level_meets_more_room.py`.
