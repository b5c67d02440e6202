# A later change shut out a running replica without a word

Date: 2027-01-06. Area: store. Test: `tests/deployment/test_replicas.py`.

**How it showed.** Found by an independent check, from reading the code. A replica was replaced without a quorum, but its old machine came back instead. With three real replicas,
`replicas remove` of another was then accepted, though its list revoked that machine too, which leaves one replica of two.

**Cause.** The operator's folder holds the list with the replacement's keys, and each later list is made from it. The cluster checked only that a list followed its own.

**Fix.** `add`, `replace` and `remove` are refused if their list changes the keys of another replica that answers. The refusal says to start its replacement first.

**Cost.** None. `--stolen` is not refused, since a revocation must not wait.

**Test.** `test_a_change_does_not_shut_out_an_old_machine_that_came_back_after_its_replacement` in `tests/deployment/test_replicas.py`.
