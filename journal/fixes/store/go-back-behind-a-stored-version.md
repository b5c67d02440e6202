# `go-back` named the next version, though another was stored

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_reads_beside_changes.py`.

**Found by** an independent check of the core. With a lone replica's signer paused, a stored version went out after the order, and nothing had said so.

**Cause.** A stored version can't be withdrawn, since farms may already have it (P1). `pause` waits for it and tells of it, and `go-back` did neither.

**Fix.** `go-back` waits up to 2 s for the signatures, so that such a version is normally out before the answer. If it is not, the answer names it. That version still goes out first. Refusing the order instead would keep it from being stored just while signers are in trouble.
