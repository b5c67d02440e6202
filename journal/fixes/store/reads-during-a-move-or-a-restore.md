# Two reads that were wrong while a change was under way

Date: 2027-01-05. Area: store. Test: `tests/hostile/test_late_requests.py`.

**How it showed.** A farm that moved to another feeder while `farms list` ran was listed on both. After an interrupted
restore had put a cap back, `caps list` showed it and `status` did not.
Found by an independent check.

**Cause.** The rosters are read one feeder at a time. A restore told workers and the monitor of a change only at its
start and its end.

**Fix.** The list is read again if any farm was added or removed meanwhile. Each of a restore's transactions gives
notice of a change.

**Test.** `tests/hostile/test_late_requests.py`.

**Cost.** One more read for each list of farms.
