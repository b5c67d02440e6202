# A keeper with an old disk could answer a second challenge

Date: 2027-01-09. Area: cap-check. Test: `tests/protocol/test_restarts.py`.

**How it showed.** Found by an independent reading of the known issues. Only a cheating replica would ask, and two answers can expose a draw.

**Cause.** A keeper's record of what it had answered was on its disk.

**Fix.** As in the live sum, a farm draws a nonce at each start, and sends it in its greeting. Farms bind each keeper's seed to that keeper's nonce, so after any start it can open no earlier seed.
A query that names another nonce gets no answer, since unreadable seeds could get honest farms named.

**Test.** `test_a_keeper_that_is_back_with_an_old_disk_answers_no_second_challenge` in `tests/protocol/test_restarts.py`.

**Cost.** About 160 bytes in each check. A keeper that restarts between a check and its query sits that attempt out.
