# `changes` was not in the order of storing

Date: 2027-01-05. Area: keys. Test: `tests/hostile/test_late_requests.py`.

**How it showed.** With several operators at work, an entry turned up between two that had already been listed. A
program that follows the log missed it for good.
Found by an independent review of 2ad6c1b.

**Cause.** An entry's key was picked before its transaction, and nothing kept another from being stored in between.

**Fix.** The transaction requires that no entry has that key or a later one. If one has, a new key is picked. Requiring
that nothing at all had been stored would make every pair of concurrent changes collide.

**Test.** `tests/hostile/test_late_requests.py`, and `tests/store/test_restore.py` on a real etcd.

**Cost.** A change that is overtaken takes another read and transaction.
