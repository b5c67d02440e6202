# Cancelling one of two caps that were alike cancelled both

Date: 2027-01-06. Area: cap-check. Test: `tests/hostile/test_odd_requests.py`.

**How it showed.** Two caps with the same figures, set in one quarter-hour, were listed with one id. Cancelling it lifted both, while the answer and the audit log told of one.
So one operator could lift another's cap unawares. Found by an independent check.

**Cause.** An id is a hash of the stored cap, and every cap with that id was removed.

**Fix.** A new cap that equals a stored one is dated as announced an interval earlier, which changes nothing but its id. Cancelling removes one cap, also of a pair that an older release stored.

**Test.** `test_two_caps_that_are_alike_are_cancelled_one_by_one` in `tests/hostile/test_odd_requests.py`.

**Cost.** A cap that was set twice by mistake must be cancelled twice, as it had to be if a quarter-hour began between them.
