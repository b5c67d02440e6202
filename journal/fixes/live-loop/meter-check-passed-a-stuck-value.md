# `meter check` passed a value that counts as stuck

Date: 2027-01-09. Area: live-loop. Test: `tests/meter/test_sources.py`.

**How it showed.** Found by an independent check of the meters, on the real programs. The value held for 14 s at a time.

**Cause.** The check objected only if it never changed.

**Fix.** It objects to any value that holds for 10 s.

**Test.** `test_the_check_refuses_a_value_that_holds_for_so_long_that_it_counts_as_stuck` in `tests/meter/test_sources.py`.

**Cost.** None.
