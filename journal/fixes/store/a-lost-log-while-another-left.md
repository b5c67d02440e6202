# A replica that lost its log while another was leaving stayed out

Date: 2027-01-09. Area: store. Test: `tests/store/test_unattended_restarts.py`.

**How it showed.** It was on the project's own record, and an independent review listed it as a bug. Rounds went on with two replicas, until a person ran `lowmere recover`. A second review disputed that no fix was possible, and was right.

**Cause.** etcd can't make a removal conditional, so the mark that names the leaver was never taken back. Carrying it out would have ended the quorum.

**Fix.** The replica stops both other members at once, which ends any request to remove one. They restart by the usual rules, and it then takes the mark over for its own dead member.

| option | verdict |
|---|---|
| Take the mark over at once | A removal that is still on its way would leave one voter, which confirms writes alone |
| Recover from the log that kept running | It skips a round, and freezes shares for a week, though nothing is lost |
| Add the replica as a fourth voter first | Safe, but every other rule would have to allow for two members of one replica |

**Test.** `test_a_replica_that_lost_its_log_rejoins_though_another_was_leaving`, in `tests/store/test_unattended_restarts.py`.

**Cost.** The store has no quorum for one restart. If this replica dies just then, the others wait for it.
