# Changes were confirmed while outside copies lagged

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_outside_copy.py`.

**How it showed.** Found by an independent check of [the gate](a-gate-before-serving.md). Three replicas were rolled back, and the one that had confirmed a login's removal started last: the other two let that login in.
A farm's rotation was confirmed before any copy held it, so its old keys worked after a rollback. `status` said nothing of a copy that could not be written, and a copy inside the replica's own folder was accepted.

**Cause.** Only the copy of the API that took a change was waited for. The others followed every 5 s.

**Fix.** Each replica copies a change at once, and notes in the store how far its copy has got, or why it fails. The API and an owner that stores a rotation wait for most of the working copies.
A failure raises `outside_copy_failing`. Making a cold start wait for every replica was turned down: two of three could then never restart alone.

**Test.** The last of `tests/deployment/test_outside_copy.py`, and `test_a_farms_new_keys_are_let_in_only_once_a_copy_holds_them` in `tests/store/test_catching_up.py`.

**Cost.** Every replica writes its copy for each change, though changes that come together share a write.

**Left.** The wait ends after about 5 s, or if the store stops answering, so that a slow share does not stop rotations. A change is then only as safe as it was before.
`tests/store/test_slow_copies.py` shows a change confirmed with no copy holding it, and an outcome sent likewise once its 20 s are over.

I tried waiting with no limit, on three real replicas with rounds of 6 s. All three voted, but the processes that write two of the copies were stopped, as a share that hangs would stop them.

| one run each | versions in 42 s | a new cap |
|---|---|---|
| as it is | 7 | confirmed after 5.4 s |
| no limit | 0 | no answer in 30 s |

Nothing in the store tells a copy that is slow from one that will never be written, so any limit has this bug, and no limit stops a sound cluster. I kept the limits.
The bug loses data only if every disk that holds the change is then lost or rolled back, which the fault model leaves out.

## A replica with no copy

The same check found that a replica with no copy of its own took a change while the others were still comparing, which made the loss permanent.
Every API now waits for a quorum in which nobody is comparing. `test_a_replica_with_no_copy_waits_for_those_that_are_comparing`, in `tests/store/test_catching_up.py`, shows it.
