# A farm a little beyond its listing stopped all charging

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_farms_sum.py`.

**How it showed.** In the control of an independent check of the caps, a farm listed at 60 kW drew 115. The others charged 9 kW, where they had charged 334 before [the one bit](one-bit-beyond-a-connection.md).

**Cause.** One bit can't tell twice a connection from six times, so it counted as ten.

**Fix.** A farm that is beyond its connection counts at twice that, unless it marks its reports as far beyond. It does so from the first sample over twice its connection until a day after the last. A swinging load therefore still tells one bit a tick. Its declared peak tells more at the next round than the mark does, but for the moment and for loads of under a quarter-hour.

Ranges of twice the connection would need no mark, but one farm could then move the sum by that much and not be named.

**Test.** `test_beside_a_farm_at_nearly_twice_its_connection_the_others_charge_until_it_draws_far_more` in `tests/live_loop/test_farms_sum.py`, and `tests/scenarios/test_unseen_load.py`.

**Cost.** Replicas learn when a farm first passes twice its connection, once in a day or after each of its restarts.
