# Replacing replicas one at a time lost the published version

Date: 2027-01-06. Area: store. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** An independent check of the store and the rounds replaced three replicas by the guide, all within one round. Where the cluster had just grown from one,
or its last round was refused, every farm threw its outcome away. After one more replacement, `rounds` called a published round unsigned, and farms ran version 0.

**Cause.** A newcomer could not prove the stored outcome for itself, and refused it. So each replacement took a signature away, and none added one.
A farm also kept only the first signatures that it had heard.

**Fix.**
- A newcomer signs what a majority of an earlier list has signed, if one of them is still listed. It already took such a majority's word for the digest's history.
- A farm saves the signatures again when those that it holds are no majority of the present list.
- `replace` and `remove` are refused if they would still revoke the last signer of an active version, as when a signer is down or the last round is unsigned. `--stolen` is not refused.

**Tests.** In `tests/coordinator/test_stored_versions.py`: `test_a_version_outlasts_the_replacement_of_every_replica_within_a_round` and the two after it.
In `tests/protocol/test_signer.py`: `test_a_newcomer_that_can_prove_nothing…`.

**Cost.** A farm writes its state once more after a change of replicas. In the last case, a replacement waits for the next round.
