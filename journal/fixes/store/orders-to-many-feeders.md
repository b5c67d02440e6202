# `resume` failed for over 510 feeders at once

Date: 2027-01-06. Area: store. Test: `tests/store/test_restore.py`.

**How it showed.** Found by an independent check, from reading the code. With 1,000 feeders, a real etcd refused it: `too many operations in txn request`.

**Cause.** An order to every feeder is one transaction, so that it is all or nothing. It takes two operations for each, and etcd was started with a limit of 1,024.

**Fix.** The limit is 4,096. That moves the bound to about 2,000 feeders, where the largest fleet that was measured has 110. Beyond it, orders must name a feeder.

**Cost.** A replica has the higher limit once it is restarted. `test_110_feeders_that_fit_in_no_one_transaction` goes by the limit, and so restores four times the keys.

**Test.** `test_1000_feeders_can_be_sent_to_their_shares_and_resumed_at_once` in `tests/store/test_restore.py`.
