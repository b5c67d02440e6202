# Two commands in the co-op's folder undid each other

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_replicas.py`.

**How it showed.** Found by an independent check of the operator's tools. With no quorum, `replicas replace c` ran beside `replace b --stolen`. Its list had b's stolen keys again, and no hold on charging.
A second `replicas confirm`, left at its prompt, overwrote the file that kept the earlier token.

**Cause.** Each command went by the replica list that it had read at its start.

**Fix.** Every command that changes that folder holds a lock on `keys/lock` from start to end. Another says so, and waits.

**Test.** `test_replacements_that_overlap_with_no_quorum_both_revoke_their_keys` in `tests/deployment/test_replicas.py`.

**Cost.** A prompt that is left open holds up the next command. Two copies of the folder don't share the lock; with a quorum, the cluster refuses a list that doesn't follow its own.
