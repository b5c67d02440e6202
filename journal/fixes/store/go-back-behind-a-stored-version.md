# `go-back` named the next version, though another was stored

Date: 2027-01-10. Area: store. Test: `tests/store/test_withdrawal.py`, `tests/hostile/test_reads_beside_changes.py`.

**Found by** an independent check of the core. With a lone replica's signer paused, a stored version went out after the order, and nothing had said so.

**Cause.** `go-back` took no notice of a version that was stored, but not yet signed.

**First fix.** `go-back` waited 2 s for the signatures, and then named the version, which still went out first. We took it that no stored version can be withdrawn, since farms may have it (P1).

**Fix.** They can't have it until a majority's votes are stored, since an owner counts only those. So after the 2 s, the order's transaction also marks the version as given up, on condition that neither the head nor any vote has changed. Owners, 0.7.0's too, read that mark with the votes, and never send such a version. One from before a restore or a change of the replica list may have lost its votes, so it is still only named.

**Cost.** That round sends farms no outcome, and is listed as `unsigned`. The order is stored up to 2 s later.
