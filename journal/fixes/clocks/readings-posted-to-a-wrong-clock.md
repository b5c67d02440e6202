# A replica with a wrong clock lost a control system's readings

Date: 2027-01-05. Area: clocks. Test: `tests/hostile/test_a_replicas_wrong_clock.py`.

**How it showed.** An independent check posted sound readings to a replica whose clock the other two outvoted. Ten minutes slow, it answered 400, and blamed the reading's `time`.
Ten minutes fast, it answered 200, with an age that no owner steers by. A control system moves on only after a 503, so one replica's clock cost the feeder a meter (USR-4).

**Cause.** A reading's age was judged by that clock alone.

**Fix.** If a reading is over two minutes from the replica's clock, and the others outvote that, the answer is 503.

**Cost.** One more read of the store for such a reading. A smaller error still makes readings look old, which is the safe side.

**Test.** `test_a_control_system_is_sent_on_to_another_replica`, in `tests/hostile/test_a_replicas_wrong_clock.py`.
