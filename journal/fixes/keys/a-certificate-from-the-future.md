# The API kept a certificate that its wrong clock had dated

Date: 2027-01-05. Area: keys. Test: `tests/hostile/test_a_replicas_wrong_clock.py`.

**How it showed.** By reading, and then in a test. The API passes a control system's readings on under a certificate that it makes at the first post. If its clock was over a day fast then,
the certificate was not yet valid once the clock was set right, and the API went on using it for up to 30 days. No worker accepts a new connection with it.
Found by an independent check.

**Cause.** The certificate is dated by the wall clock, but its age was counted by the monotonic one.

**Fix.** Its age is counted by the wall clock, and it is made again if that is negative. **Cost.** None.

**Test.** `test_a_certificate_from_a_clock_that_was_ahead_is_not_kept`, in `tests/hostile/test_a_replicas_wrong_clock.py`.
