# A theft that was found after the replica's removal started no review

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_replicas.py`.

**How it showed.** Found by an independent check of the replicas' commands. After `replicas remove c`, `replicas remove c --stolen` said that there was no such replica. Farms went on charging by whatever the thief had stored, and its logins stayed.

**Cause.** The hold on charging could only be stored together with a change of members.

**Fix.** For a replica that is gone, the command stores a list with the same replicas and the hold, through `POST /api/v1/replicas/{name}/thefts`. `replicas confirm` then reviews as after any theft.
The name must be in the co-op's folder, in `retired/` or in the list of changes. Otherwise a slip in the name would seem to revoke a replica that still runs.

**Test.** The last of `tests/deployment/test_replicas.py`. It used to assert the refusal, and now asserts that of a mistyped name.

**Cost.** One more route.
