# A run was scored on another fleet

Date: 2027-01-09. Area: pages. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of studies and reports got a saving of -52 for a run that saved 210.

**Cause.** `read_run` checked no digest when it was given a fleet, and a fleet from Python has none.

**Fix.** It checks the digest. With none, the fleet must give the run's own peak and saving. That also covers runs that are already stored.

**Test.** `test_a_run_is_read_only_with_its_own_fleet` in `tests/report/test_every_cap.py`.
