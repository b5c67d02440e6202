# A replica with a wrong clock hid a cap

Date: 2027-01-05. Area: clocks. Test: `tests/deployment/test_wrong_clock.py`.

**How it showed.** With one replica's clock a day slow, `caps list` through it gave no cap, with exit code 0, while three were in force. Its `status`
gave the nominal cap and said that rounds had stopped, `tariff show` was empty, and an invited farm was `new`.
Found by an independent check.

**Cause.** Those reads go by the replica's own clock, and only changes were refused for a wrong one.

**Fix.** A replica whose clock is outvoted by others that are beating answers 421 to those reads too, and the command asks the next. If all clocks are
wrong together, or only two replicas run, none is outvoted and `status` still says what it sees.

**Test.** `test_a_replica_with_a_wrong_clock_hides_no_cap` in `tests/deployment/test_wrong_clock.py`.

**Cost.** One more read of the store for each such request. The page and `/metrics` of such a replica give only the error until its clock is right.
