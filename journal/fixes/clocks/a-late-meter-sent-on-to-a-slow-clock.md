# A late control system was sent on to a slow clock

Date: 2027-01-06. Area: clocks. Test: `tests/hostile/test_a_replicas_wrong_clock.py`.

**How it showed.** An independent check of [the fix for a clock that is a little fast](readings-posted-to-a-clock-that-is-a-little-fast.md) had one replica down, one 60 s slow, and a control
system 60 s late. The replica with the right clock answered 503, and the slow one then showed the old readings as live (MON-2).

**Cause.** The stopped replica's last heartbeat looked like a second slow clock, and one replica of two was enough.

**Fix.** Only replicas that beat within the next second have a say, and it takes more than half of them.

**Test.** `test_neither_a_stopped_replica_nor_a_tie…` in `tests/hostile/test_a_replicas_wrong_clock.py`.

The first form of this waited that second for every late reading. A second independent check found that a control system which posts its readings in order then never caught up after a stall of 25 s.
It now waits only if the stored heartbeats would refuse the reading: `test_late_readings_are_answered_at_once…`. With heartbeats over a second apart, as above 10,000 farms on a feeder, that second may show too few replicas.

**Cost.** Such a refusal takes a second longer. With two replicas left, of which this one is 20 to 120 s fast, its readings are again confirmed as too old and not used:
nothing says which clock is right, and that costs only the signal.
