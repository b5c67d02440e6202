# `status` called restored farms never heard, and a removal could not be run again

Date: 2027-01-09. Area: store. Test: `tests/coordinator/test_never_heard.py`.

Both were found by an independent check of the operator's tools, and 0.5.0 has both. Neither fix has a cost.

## Never heard

**How it showed.** After a restore onto empty disks, `status` said that all nine farms had never been heard, and advised marking them as not installed.

**Cause.** It counted farms with no acknowledgement, and no backup holds those.

**Fix.** It counts none unless the last check reserved for such farms, and never one that was in that check. So a farm that was added since is counted from the next round.
While some farm truly was never heard, the count after a restore also takes in those that were only absent from the last check, until they acknowledge an outcome.

**Test.** `tests/coordinator/test_never_heard.py`.

## A removal that was killed at its last step

**How it showed.** Running `replicas remove` again said that there was no such replica, and `operator.toml` kept its address.

**Cause.** The command moved the replica's folder aside before it rewrote that file, and a second try finds the address in the folder.

**Fix.** The folder goes last.

**Test.** `tests/deployment/test_removal_cut_short.py`.
