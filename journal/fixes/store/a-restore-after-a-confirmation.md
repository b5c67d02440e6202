# A restore undid a theft's confirmation

Date: 2027-01-05. Area: store. Test: `tests/enrolment/test_confirmation.py`.

**How it showed.** By reading, and then in a test: after `replicas confirm`, `restore` took a backup that had been made while the thief could write. That put its
tariff and caps back in force, and into an empty store its keys, logins and orders too. Farms went on charging. Only a line of the runbook warned of it.
Who found it was not recorded.

**Cause.** The revocation survives a restore, since it is in the replica list. The review that ends the hold was of the store, and a restore replaces that.

**Fix.** Both ways of restoring refuse a backup whose replica list lacks the present confirmation. `--force` goes on, for when there is no later backup, and the message says to hold and
confirm again. During a hold any backup is taken.

**Test.** The end of `tests/enrolment/test_confirmation.py`.

**Cost.** A sound backup from before the theft needs `--force` too: nobody knows when a theft began.
