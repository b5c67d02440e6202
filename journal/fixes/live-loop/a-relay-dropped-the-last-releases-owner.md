# A relay dropped its link to an owner of 0.7.0

Date: 2027-01-10. Area: live sum. Test: `tests/upgrade/test_wire_of_the_last_release.py`.

**How it showed.** [An independent check of the tick](../../measurements/check-of-the-tick.md) upgraded three replicas one at a time, under faults. While a replica of 0.7.0 owned the feeder, upgraded relays dropped their links to it 430 times in four minutes. A farm that greeted through one was never welcomed, and stayed there, since the relay answered its pings. One had no round and no signal for 79 s, until the owner was upgraded too.

**Cause.** 0.7.0 keeps 0.6.0's polled sum beside its own, and even when that is idle it sends `HoldStocks` to each relay that a farm comes through. This release deleted that message with the polled sum. An unknown message ends a link.

**Fix.** A relay reads `HoldStocks`, and does nothing with it. The test takes the bytes from 0.7.0's own code.

**Cost.** None.
