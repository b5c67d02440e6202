# One share that hung kept every restarted replica waiting

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_outside_copy.py`.

**How it showed.** Found by an independent check of [the gate](a-gate-before-serving.md), which caused it. One replica's read of its copy never returned, and the other two answered nobody after their restarts.

**Cause.** Replicas wait for each other's comparison, and only an error ended one.

**Fix.** Among several replicas, storage that gives no byte within 10 s counts as unreadable. A limit on the whole read was turned down, since a large copy would then be passed over.

**Test.** `test_one_replicas_storage_that_hangs_keeps_no_other_waiting`, in `tests/deployment/test_outside_copy.py`.

**Left.** A share that starts to hang in the middle of that one read still holds up replicas that restart, until its own is stopped.
