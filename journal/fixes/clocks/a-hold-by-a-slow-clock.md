# By a slightly slow clock, a signal that was lost early in a round set no hold

Date: 2027-01-06. Area: clocks. Test: `tests/farm/test_signal.py`.

**How it showed.** Found by an independent check of farms and meters. Ten farms' clocks were 100 s slow, which is allowed. Other load had the feeder at 99.5% of its cap, and both meters
died 65 s into a round. The farms then charged their whole firm allowance: 143% of the cap (SIG-4).

**Cause.** A hold binds until a round that began after it. By those clocks the signal came before its own round began, so that round ended the hold at once.

**Fix.** A hold is dated no earlier than a second into the round that its signal was for. That was so only in turns with a trouble. The check's case now stays at 99.5%, in one run.

**Cost.** None. No format changed.

**Test.** `test_nor_does_one_that_is_within_the_allowed_skew` in `tests/farm/test_signal.py`, with and without a power cut.
