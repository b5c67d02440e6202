# An empty cluster's refusal hid the backup's published round

Date: 2027-01-06. Area: store. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** Found by an independent check, from reading the code. If the folders that `init` made are copied back after every disk is lost, they found a new cluster, which can
refuse the round in which the backup was taken. A restore then kept that refusal, so `rounds` called a version that farms hold refused (P1, RND-3).
It was reproduced on the restore's plan, and not with real replicas.

**Cause.** A restore put back only the evidence that the store lacked.

**Fix.** It also puts back a published round's evidence in the place of a refusal.

**Cost.** What the empty cluster said of that round is replaced.

**Test.** `test_a_restore_puts_a_published_round_in_the_place_of_an_empty_stores_refusal` in `tests/coordinator/test_stored_versions.py`.
