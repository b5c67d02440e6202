# Load beyond twice a connection went unseen

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_farms_sum.py`.

**How it showed.** Found by an independent reading of the known limits, and shown on the real programs. A farm listed at 60 kW drew 400, and the feeder reached 111% with no alarm. Below twice its listing, a farm showed its load in four steps, and could take a connection of room unnamed.

**Cause.** A report could tell of at most one more connection.

**Fix.** A farm tells one bit: its load, without charging, is beyond its connection. That counts as ten connections, more than a fuse would carry, or as its declared peak if that is higher. After six such sums an alarm names it. Three values would have cost less room, but show more of the farm.

**Test.** `test_a_farm_that_tells_of_four_times_its_connection_causes_no_breach_and_is_named` in `tests/live_loop/test_farms_sum.py`, and `tests/scenarios/test_unseen_load.py`.

**Cost.** On a small feeder, one farm beyond its listing stops all charging while that lasts, or until it is overruled. [Load beyond ten connections](load-beyond-ten-connections.md) was still unseen.
