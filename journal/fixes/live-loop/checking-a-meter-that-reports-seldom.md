# `meter check` misjudged meters that report every few seconds

Date: 2027-01-06. Area: live-loop. Test: `tests/meter/test_sources.py`.

**How it showed.** An independent check of farms and meters ran it on a stuck meter that reported every 2 or 4 s, and it exited with 0. On a sound one that reported every 5 s, which is allowed, it exited with 1.

**Cause.** It needed ten readings to call a meter stuck, and 15 s give seven. The gap between readings had no room for the second between polls.

**Fix.** A value that never changes in a check of 10 s or more is stuck. A gap may look a second longer than 5 s.

**Test.** Two cases of `test_each_mistake_of_installation_is_named` in `tests/meter/test_sources.py`.
