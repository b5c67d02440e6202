# A replica whose clock was a little fast confirmed readings that were never used

Date: 2027-01-06. Area: clocks. Test: `tests/hostile/test_a_replicas_wrong_clock.py`.

**How it showed.** One of three replicas was 30 s fast, which is allowed. It answered 200 to all 75 posts of a control system whose clock was right,
with an age of 30 s. The draw was not known, and `status` blamed the meter. Only a 503 sends a control system on (SIG-5, USR-4).
Found by an independent check of the clients and connectors.

**Cause.** [The earlier fix](readings-posted-to-a-wrong-clock.md) doubts the replica's clock from two minutes, but a reading is too old from 20 s.

**Fix.** A reading that is too old by this replica's clock gets 503 if it is in time by [most replicas that are beating](a-late-meter-sent-on-to-a-slow-clock.md).
One other replica of three is not enough: a late control system would be sent on to a slow clock, which would take its readings for fresh.

A slow replica had the same fault once it was set right: it had noted the control system's lead, and added it to every age for 10 to 20 minutes.
A lead is now less whatever our own clock has since been set forward by. That goes for `time_path` at a substation too. Found by its author while tracing the first.

**Cost.** One more read of the store for each reading that is too old. One that is late by less than a heartbeat's time may get 503 from any replica.
If most replicas are fast together, nothing tells that from a control system that is slow, and `status` calls the meter late.

**Tests.** `test_so_it_is_if_only_this_clock_makes_its_readings_too_old` and the two after it, in `tests/hostile/test_a_replicas_wrong_clock.py`.
