# A founder's first disk helped one thief fork a version

Date: 2027-01-09. Area: keys. Test: `tests/protocol/test_signer.py`.

**How it showed.** It was on the project's own record, and an independent review listed it as a bug. A thief erases a feeder's digest. A founder whose disk is from before its first signature takes the feeder for new, and signs a second policy.

**Cause.** The signer believed its disk's word that it had never signed for that feeder.

**Fix.** The supervisor already knows when a disk may be old: it then has no proof to resume with. It marks the disk before it starts etcd that way, and the signer makes no such claim on a marked disk.

Dropping the claim altogether would leave every new feeder's first round unsigned. Allowing it only for refusals fails, since the thief shows a refusal first.

**Test.** `test_a_thief_cannot_fork_a_version_through_a_disk_that_has_never_signed` in `tests/protocol/test_signer.py`, and the last of `tests/store/test_resume.py`.

**Cost.** Once most founders have lost power, a feeder that is added gets no signature for the round that has already begun, as was so after replacements.
