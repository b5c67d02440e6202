# A late request undid a change that was made after a restore

Date: 2027-01-09. Area: store. Test: `tests/hostile/test_late_requests.py`.

**How it showed.** Found by an independent check of the operator's tools. A client read revision 471, and every disk was lost. Its `resume` then lifted a `to-share` that the restored store held at revision 27.

**Cause.** Revisions are used again after a loss.

**Fix.** The number that clients get also names the last loss, in its high bits. One that names another counts as older than everything. Refusing only revisions from the future would hold just until the new store had counted as far.

**Test.** The last in `tests/hostile/test_late_requests.py`.

**Cost.** One later loss in 8,191 gets the name of the one before.
