# After a round with no sum, the live loop kept the last round's room

**How it showed.** Found by an independent check of the operator's tools. Two of nine farms restarted across a check, so the round had no sum. Its limit was far lower, and the draw fell,
but `status` still gave the room of the round before. The level rose from 0.43 to 0.73. At the next outcome the draw went to 119% of the cap, for 8 s (SIG-4).

**Cause.** Only a check with a sum wrote the live loop's rows. So the next outcome's span looked like no rise, and the level was not lowered for it.

**Fix.** A round with no sum writes them too. It has no bold room, and no room at all in a closed slot. Elsewhere its span is the last firm one, moved by what the change of allowance
lets all batteries charge. That is an estimate, since no sum shows it.

**Cost.** Charging takes about half a minute to rise after the next outcome, as after any rise in the allowance. No format changed.

**Test.** `test_a_round_with_no_sum_tells_the_live_loop…` in `tests/live_loop/test_bids.py`.
