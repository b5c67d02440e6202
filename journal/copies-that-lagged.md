# Changes were confirmed while outside copies lagged

**How it showed.** Found by an independent check of [the gate](a-gate-before-serving.md). Three replicas were rolled back, and the one that had confirmed a login's removal started last: the other two let that login in.
A farm's rotation was confirmed before any copy held it, so its old keys worked after a rollback. `status` said nothing of a copy that could not be written, and a copy inside the replica's own folder was accepted.

**Cause.** Only the copy of the API that took a change was waited for. The others followed every 5 s.

**Fix.** Each replica copies a change at once, and notes in the store how far its copy has got, or why it fails. The API and an owner that stores a rotation wait for most of the working copies.
A failure raises `outside_copy_failing`. Making a cold start wait for every replica was turned down: two of three could then never restart alone.

**Test.** The last of `tests/deployment/test_outside_copy.py`, and `test_a_farms_new_keys_are_let_in_only_once_a_copy_holds_them` in `tests/store/test_catching_up.py`.

**Cost.** Every replica writes its copy for each change, though changes that come together share a write.

**Left.** The wait ends after about 5 s, or if the store stops answering, so that a slow share does not stop rotations. A change is then only as safe as it was before.
`tests/store/test_slow_copies.py` shows a change confirmed with no copy holding it, and an outcome sent likewise once its 20 s are over.

## A replica with no copy

The same check found that a replica with no copy of its own took a change while the others were still comparing, which made the loss permanent.
Every API now waits for a quorum in which nobody is comparing. `test_a_replica_with_no_copy_waits_for_those_that_are_comparing`, in `tests/store/test_catching_up.py`, shows it.
