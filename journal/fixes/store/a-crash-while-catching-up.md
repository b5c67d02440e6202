# A crash while catching up left the old state in service

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by an independent check of the operator's tools. A removed login got 200, and a current one 401.

**Cause.** A replica took any unfinished restore for the operator's, even its own.

**Fix.** The restore's id names the replica, which runs it again until it has ended. Meanwhile every replica refuses logins. The name is within the id, so the marker keeps its format.

**Test.** The property in `tests/store/test_catching_up.py` kills it after each write.

**Cost.** If that replica never returns, the operator restores with `--replica`.
