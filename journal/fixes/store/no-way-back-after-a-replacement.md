# A change of replicas closed the way back to 0.4.1

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_replicas.py`.

**How it showed.** Found by an independent check of the operator's tools. That release refused to start, so it could not restore its own backup.

**Cause.** Each new replica list was in format 2, and the list is outside `data`.

**Fix.** A list is signed in format 1 unless rounds were skipped, which is the one thing that an earlier reader may not pass over. Lists are never written again by their readers, so no field is lost.

**Test.** `test_one_replica_grows_to_three_and_is_then_replaced_elsewhere`, in `tests/deployment/test_replicas.py`, holds the format.

**Cost.** None was found.
