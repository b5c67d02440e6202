# Logins at replicas of one host overwrote each other, and the page left a live replica

Date: 2027-01-09. Area: store. Test: `tests/page/test_sessions.py`.

**How it showed.** An independent check of the pages logged in at three ports, and let a quorum return.

**Cause.** All replicas used one cookie name. The page moved as soon as any other replica was ready.

**Fix.** The name has the replica's fingerprint. The page gives its own replica 8 s more to recover.

**Test.** `tests/page/test_sessions.py`.

**Cost.** A move from a dead replica takes 8 s longer.
