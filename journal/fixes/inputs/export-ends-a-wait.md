# Applying a fresh export ended a colleague's wait for lower shares

Date: 2027-01-10. Area: inputs. Test: `tests/enrolment/test_apply.py`.

**Found by** an independent check of the operator's tools. It said "no difference", and gave a silent farm its old share back, so a nightly `apply` could keep the wait from ever ending.

**Cause.** `apply` sent every feeder that had lowered shares, since that is how a wait is given up.

**Fix.** The folder's `.exported` notes the waits that it began, and only those are given up by a feeder that doesn't differ. A folder with no note still wins.
