# A fast clock filled the next quarter-hour, and the proof cleared a breach in it

Date: 2027-01-09. Area: clocks. Test: `tests/live_loop/test_changes.py`.

**How it showed.** Found by an independent check of the promises, on the real programs. The replicas' clocks were 15 minutes fast for 13 minutes, and were then set right. The feeder drew 1,497 kW of 900, and its mean stayed at 359 kW (MON-3, MON-7).

**Cause.** A clock that was [seconds from the farms'](a-fast-clock-ended-a-cap-early.md) widened the bounds, but one that was over two minutes out did not. Its readings filled a later quarter-hour as if they were sure. The true ones were then dropped, since [a full quarter-hour takes no more](a-quarter-hour-that-was-diluted.md).

**Fix.** Readings by a clock that is far from most farms' bound nothing, so their rows never say `no`. Such readings are dropped if they cover more of a quarter-hour than has passed. In the store, a far surer record replaces theirs, even if it covers less time. No sure record is dropped, since the later clock may be the wrong one.

A check of the fix found the same in a model for errors under two minutes, which fill a quarter-hour early. Readings that a full one can't take now raise its most, as if they replaced idle seconds. Its mean still lacks them, so the proof says `possibly`, and no breach is announced. The mirror is open: the least is not lowered, so a misdated surge can give a false `yes`. No fix was tried.

**Test.** `test_a_quarter_hour_that_a_fast_clock_filled_early_is_not_cleared_of_a_surge_at_its_end` in `tests/live_loop/test_changes.py`, `test_a_clock_that_was_fast_clears_no_breach_in_the_time_that_it_filled` in `tests/coordinator/test_proof.py`, and `tests/coordinator/test_close_clocks.py`.

**Cost.** While most farms' clocks are over two minutes from their owner's, the proof says `possibly`, whichever is wrong. A new owner may then stop charging until the quarter-hour ends. At first eight farms had to be heard, until an independent check of the fix tried seven. With under three it is still open, since one farm's word would then be enough to put every row in doubt.
