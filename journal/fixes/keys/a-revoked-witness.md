# A revoked replica's thief could fail every read

Date: 2027-01-05. Area: keys. Test: `tests/store/test_revoked_witness.py`.

**How it showed.** In an independent check of [the second voter for each read](../store/a-second-voter-for-each-read.md). A server with a revoked key was asked to confirm reads.
Its word counted. Worse, an answer that could not be decoded, or that said the request was bad, raised an error that no caller expects.

**Cause.** After `replicas replace --stolen`, the old member is one of etcd's voters until its replacement runs. Workers, signers and the API trusted
the whole authority, which was enough while they dialled only their own member.

**Fix.** A witness's answer is read only if its key is in the replica list, and no redirect is followed. A revoked one counts as down.

**Test.** `tests/store/test_revoked_witness.py`.

**Cost.** A certificate is parsed for each answer from etcd. Until its member is removed, the thief is still sent the names of the keys that are read, and the revisions that
a change rests on, but no stored value.
