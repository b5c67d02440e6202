# Logging out at every replica

Date: 2027-01-10. Area: pages. Test: `tests/page/test_sessions.py`.

**Problem.** Found by an independent check of the page. An operator logged in at one replica, and after a failover at another. Logging out at the second left the first showing live readings.
Each replica kept its own sessions, and the old test even asserted that the others stayed open.

**Options.** Only the last was built.

| option | why not, or what it costs |
|---|---|
| The page asks every replica to log out | The failed replica is the one that matters, and it doesn't answer. It would also need cookies to be sent across sites |
| Sessions in the store, grouped by browser | Hosts share no cookie, so nothing tells that two logins are one browser's. Logging in would need a write, and so fail when the store is full, which is when the page is needed |
| Each logout writes its login's key, and a cookie holds that key's revision | It ends the sessions of every browser that uses that login |

**How it fails safe.** The key is in no backup. But the cookie's number includes the base that changes with each restore or recovery, so a lost logout ends every session, and brings none back.
With no quorum, the replica ends its own session, answers 202, and stores the logout once it can. The page says so.

**Cost.** One more range in the read that already checks each request's login. A wall screen needs a login of its own, and must log in again after a restore.

**Still open.** A replica that restarts before it has stored a logout forgets it. A replica of 0.6.0 doesn't read the key.
