# Load beyond ten connections was not counted

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_farms_sum.py`.

**How it showed.** Noticed while fixing [load beyond twice a connection](one-bit-beyond-a-connection.md). In the live loop's model, a farm listed at 10 kW drew 300, and a quarter-hour reached 106.5% of the cap.

**Cause.** The live sum counted such a farm at ten connections, since no fuse would carry more. But the listing can be wrong by any factor.

**Fix.** Past ten connections a farm already reports a fault of its meter. It now also sets the mark for a doubted meter in its report. With the mark for load beyond, that counts as more than the cap, so charging stops.
Counting every farm past twice its connection that way would need no new mark, but one motor's start would then stop a feeder of 900.

**What failed.** At first that held for as long as the load did. On 269 measured homes with no meter, one was listed at 0 kW, so any load of its stopped all charging, and the saving fell from 0.867 of the optimum to 0.272. Once a round has such a farm's peak, it now counts at that, and [at twice that while it draws more](../cap-check/where-the-saving-went.md). Load that more than doubles again, or first appears at a site listed at 0, is unseen until the next round.

**Test.** `test_a_farm_at_thirty_times_its_listed_connection_causes_no_breach` in `tests/live_loop/test_farms_sum.py`.

**Cost.** A meter that gives W for kW stops all charging at once, and not from the next round, until it is overruled.
