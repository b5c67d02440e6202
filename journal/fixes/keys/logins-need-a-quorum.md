# A replica judged tokens by an old copy of the logins

Date: 2027-01-05. Area: keys. Test: `tests/hostile/test_removed_logins.py`.

**How it showed.** With its own store member stopped, or on an old disk, a replica gave a removed token live data. It
also told a new token that it was unknown, so `to-share` failed without asking another replica.
Found by an independent review of 2ad6c1b.

**Cause.** When its own member failed, the API went by a file with the last logins that it had seen, while the status
was read through another member.

**Fix.** Nobody is let in by the file. The logins are read through any member that has a quorum.
With none, no token is judged, and the answer is 503. So that an operator can still see what is wrong and replace lost
replicas, that answer gives the replicas' names, states, addresses and signed list, [though not to a stranger](../store/an-outage-told-to-strangers.md).
`status`, `replicas` and the page go by it.

**Test.** `tests/hostile/test_removed_logins.py`. `test_monitoring.py` expected `/metrics` to answer a token without a
quorum, and now expects 503.

**Cost.** Without a quorum, what each replica says of itself takes `lowmere
status replica.toml`. Prometheus can't tell a lost quorum from replicas that it can't reach, so `LowmereUnreachable` is
now part of `LowmereNoQuorum`; an older rules file pages after five minutes, not two. The API's `need_quorum` is gone,
since it always holds.
