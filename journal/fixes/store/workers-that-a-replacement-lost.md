# Farms were sent to workers that a replacement had lost

Date: 2027-01-06. Area: store. Test: `tests/enrolment/test_worker_addresses.py`.

**How it showed.** An independent check of the operator's tools founded a co-op with two workers a replica, and replaced each replica as the guide says. A farm that then joined
was given only the second workers' ports, where nothing listened, and never connected (REP-1).

**Cause.** `replicas replace` wrote a folder with one worker, whatever the replica had. And a joining farm's addresses were chosen from every heartbeat ever stored.

**Fix.** A replacement has as many workers as its old folder. A farm is given only workers whose heartbeats are as recent as their replica's last.

**Test.** `tests/enrolment/test_worker_addresses.py`.

**Cost.** One more read for each join.
