# Sound copies were set aside as if the store had lost something

Date: 2027-01-09. Area: store. Test: `tests/store/test_copied_versions.py`.

**How it showed.** Found by an independent check of the rounds. After round 720 of 3 s each, three replicas made 81 `.kept-N` files in 20 minutes.

**Cause.** By the code, a round that ends between the read of the heads and that of the evidence deletes the oldest evidence, which the head still called current. At a start, the same would have set off a restore.

**Fix.** The oldest hundredth of the rounds that are kept may be missing.

**Test.** `test_evidence_that_expires_while_the_store_is_read_is_not_lost` in `tests/store/test_copied_versions.py`.

**Cost.** A copy is not kept for evidence that would expire within seven rounds.
