# A lone replica's backup, restored into a grown cluster

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** A paused cluster of one was backed up, grew, lost every disk, and was restored. No refusal was signed after that, so farms heard nothing until a round published.
Who found it was not recorded.

**Cause.** The backup has the active version with one signature, which proves nothing to the other replicas. The co-op's word for it names a revision that the restore had lost.
Farms held the same version with two signatures, but handed an outcome back only if its version was newer than the store's.

**Fix.** While an owner has only one signature of the active version, its `Open` asks for proof. A farm that has two hands its outcome back, and the next outcome carries that.

That left the rest of the round in which the cluster grew. The newcomer signs the last outcome at once, and farms are sent it again as they reconnect, but they kept their first copy.
Now a farm that holds one signature saves the copy with two. It is still no new proof of contact.

**Test.** `test_farms_hear_refusals_once_a_lone_replicas_backup_is_in_a_grown_cluster`, in `tests/coordinator/test_stored_versions.py`. Its last case shows what is left.

**Cost.** `Open` has one more field, which older farms skip. The one round that asks has no updates. A farm writes its state once more when the cluster grows from one.

**What is left.** If every disk is lost before any farm has reconnected to the grown cluster, no second signature is left. A replica can't tell that version from one that a thief
made up with the first replica's key, so P7 rules out signing it. `resume` or `go-back` publishes a version, which ends it.
The co-op could list each feeder's version in the replica list as it grows. That was not built: the list goes to every farm with every connection and outcome, and would grow with the feeders for good.

**Later it was built,** with a hash of each feeder's version: 34 bytes a feeder, until a replica is next revoked. One signature is enough for a version that the list names, and for no other.
The test's last case passes, and `tests/protocol/test_signer.py` shows that the first replica's thief still gets nothing else signed.
