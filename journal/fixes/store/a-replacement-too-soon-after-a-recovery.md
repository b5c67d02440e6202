# The runbook's recovery made farms throw away the last version

Date: 2027-01-06. Area: store. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** An independent check of the store and the rounds lost the two replicas that had signed version 5, while the third was a round behind. It followed the runbook: replace one, recover, replace the other.
All farms discarded version 5, and rounds went on from version 4 (BAK-5, P1).

**Cause.** Farms give a lost version back in the first round after a recovery, and one of its signers must still be listed then. Nothing held the last replacement until that round.

**Fix.** Until a feeder has had a round since the loss, `replace` and `remove` are refused. A first try refused only the one that completed a majority of the last stored outcome's replicas.
An independent check broke that with a backup from before two replacements: nothing that is left says who signed what was lost.

**Test.** `test_nor_is_any_after_a_recovery…` in `tests/coordinator/test_stored_versions.py`.

**Cost.** A replacement then waits up to 64 minutes, and the cluster may have no replica to spare meanwhile. `--stolen`, and a replacement with no quorum, do not wait, since trusting those keys would be worse.
