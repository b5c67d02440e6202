# `restore` and `apply` deleted later holidays in silence

Date: 2027-01-10. Area: store. Test: `tests/store/test_kinds_of_key.py`, `tests/enrolment/test_apply.py`.

**How it showed.** In an independent check of the operator's tools, a restore into a running cluster deleted a holiday that was set since the backup. `apply` deleted one that a colleague set while it waited for consent. Neither said so.

**Cause.** Holidays had rules of their own. A restore turned them back with the tariffs, and `apply` posted the whole list last, with nothing to say which list it replaced.

**Fix.** A restore keeps them, as it does every setting but tariffs and caps. `apply` sends them first, with the digest of the list that it read, and the API refuses any other.

The test reads the kinds of key from the store's layout. Each must outlive a rollback, and a restore must keep it, unless the test lists it as a record or as one that may be lost. It also fails if the API writes a key with no audit entry.

**Cost.** A restore no longer brings back holidays that were removed since. An API of 0.7.0 ignores the digest.
