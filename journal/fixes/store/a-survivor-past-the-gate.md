# After a recovery, the survivor served the old store

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_outside_copy.py`.

**How it showed.** Found by an independent check of the operator's tools. Two replicas lost their disks, and `recover` went on from the third, which lacked a login's removal. While the two compared their copies, that login had a change confirmed at the third. The copies could then no longer be restored.

**Cause.** The gate was passed once for each start, and the survivor had never restarted.

**Fix.** A recovery restarts each replica's API, workers and signer, which pass the gate again. Checking in the API alone would miss the changes that workers and OpenADR make.

**Test.** The last in `tests/deployment/test_outside_copy.py`.

**Cost.** A few more seconds in a recovery.
