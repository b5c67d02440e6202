# One unanswered request let a replacement go unchecked

Date: 2027-01-06. Area: store. Test: `tests/enrolment/test_worker_addresses.py`.

**How it showed.** An independent check read [the refusal to revoke a version's last signer](signatures-that-drained-away.md), and saw a way past it. If the request to replace a silent replica timed out, the command
wrote the new folder all the same, though the cluster had just answered with a quorum. Starting that folder revokes the old keys, which the cluster might have refused (P1).

**Cause.** The command took any failure to get an answer for a lost quorum.

**Fix.** It goes on unasked only if a replica has told it of a lost quorum, or with `--stolen`. Otherwise it fails, writes no folder, and can be run again.

**Cost.** If the quorum is lost in the middle of the command, it must be run twice.

**Test.** `test_only_a_lost_quorum_lets_a_replacement_go_unchecked` in `tests/enrolment/test_worker_addresses.py`.
