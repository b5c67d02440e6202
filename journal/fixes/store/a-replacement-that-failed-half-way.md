# With outside copies, `replicas replace` failed half-way

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by an independent check of the operator's tools. In 8 replacements of 12 the keys were revoked, and no folder was written.

**Cause.** A new replica list restarts etcd, and the copy's writer gave up at the first error.

**Fix.** It tries again for its 20 s. After an answer that leaves the change in doubt, the command asks whether its list is in force. If so it finishes its work, and still exits with 3. `add` and `remove` do the same.

**Test.** `test_a_change_is_confirmed_though_the_store_restarts_just_after_it`, in `tests/store/test_catching_up.py`; and `test_a_replacement_that_is_made_but_not_confirmed_still_writes_its_folder`, in `tests/deployment/test_outside_copy.py`.

**Cost.** With no quorum, such a change is answered up to 20 s later.
