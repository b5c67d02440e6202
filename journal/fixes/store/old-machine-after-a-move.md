# An old machine never found replicas that had moved

Date: 2027-01-05. Area: store. Test: `tests/store/test_member_list.py`.

**How it showed.** Two replicas were replaced at new addresses, and the third's whole folder was then put back to before that.
It asked the old addresses for ever, called the others dead, and advised a recovery.
Found by an independent review of 2ad6c1b.

**Cause.** The others pushed their member list only to the first replica.

**Fix.** Each pushes it to every replica that has an older one.

**Test.** `test_a_machine_from_before_the_others_moved_catches_up` in `tests/store/test_member_list.py`.

**Cost.** Once the replicas have changed, each supervisor asks every other for its status twice a second, and not only the first.
