# A share that hung after its first byte kept replicas at the gate

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by an independent check of the operator's tools. Every replica that restarted waited for the one whose share hung.

**Cause.** [Only the first byte](a-hung-share-at-the-gate.md) had a time limit.

**Fix.** The whole read has one, of 20 s, and the separate look is gone. A lone replica still waits.

**Test.** `test_a_share_that_hangs_in_mid_read_is_given_up_among_three`, in `tests/store/test_catching_up.py`.

**Cost.** A copy that takes longer to read vouches for nothing.
