# Strangers were told about the replicas during an outage

Date: 2027-01-05. Area: store. Test: `tests/hostile/test_removed_logins.py`.

**How it showed.** While a replica could reach no quorum, `Authorization: Bearer anything` got every replica's name and state, the
addresses of its store and supervisor, and former ones. The API is open to every farm's network, and should need a token for that.
Found by an independent check.

**Cause.** [No token is judged without a quorum](../keys/logins-need-a-quorum.md), but the operator needs those facts to replace lost replicas.
So they were given to everyone.

**Fix.** Each replica again keeps the logins that it last read in `data/operators`. Nobody is let in or turned away by that file: the
answer is 503 for all. It only decides whether the 503 has the replicas' states in it.

**Test.** `tests/hostile/test_removed_logins.py`; `tests/deployment/test_monitoring.py` for the operator's side.

**Cost.** One read of the store a second on each replica. A login that is newer than every reachable replica's file gets a bare 503, and
must use `lowmere status replica.toml`. A removed one that an old file still holds is told the replicas' states, and nothing else.
