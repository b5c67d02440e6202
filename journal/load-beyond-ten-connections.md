# Load beyond ten connections was not counted

**How it showed.** Noticed while fixing [load beyond twice a connection](one-bit-beyond-a-connection.md). In the live loop's model, a farm listed at 10 kW drew 300, and a quarter-hour reached 106.5% of the cap.

**Cause.** The live sum counted such a farm at ten connections, since no fuse would carry more. But the listing can be wrong by any factor.

**Fix.** Past ten connections a farm already reports a fault of its meter. It now also sets the mark for a doubted meter in its report. With the mark for load beyond, that counts as more than the cap, so charging stops.
Counting every farm past twice its connection that way would need no new mark, but one motor's start would then stop a feeder of 900.

**Test.** `test_a_farm_at_thirty_times_its_listed_connection_causes_no_breach` in `tests/live_loop/test_farms_sum.py`.

**Cost.** A meter that gives W for kW stops all charging at once, and not from the next round, until it is overruled.
