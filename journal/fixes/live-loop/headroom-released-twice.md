# Headroom was released twice

Date: 2027-01-05. Area: live-loop.

**How it showed.** Independent checks of [the fix for an allowance that rises](../cap-check/an-allowance-that-rises.md) found three more ways past the cap (SIG-4), on a feeder with unchecked load.

| when | the draw | cause |
|---|---|---|
| The allowance rose while the level was climbing, or just before the meters fell silent | 103 to 106% | The headroom in the last reading was added to a level that the reading did not yet show. The regulator was then told that it did, and added it again |
| The next quarter-hour had a higher allowance | 139% | Farms take it up at the edge, and the level was lowered only at the next tick |
| A new owner had two meters where the last had one, and only the firm allowance rose | 122% | The bold rooms were compared, but the level was converted by the new firm one |

**The fix** is one rule, in `feedback/span_guard.py`, which replaces three conversions. Whenever a level may meet a larger span within its 25 s, it is lowered to the kW that the reading
surely shows in use, plus the headroom in that reading. It rises again only on a reading that shows the change. A first level, resumed or not, is taken to show in no reading yet.

An earlier try, with no such wait, gave a breach in `test_the_next_round_finds_meters_that_all_read_low_on_a_cold_day`, and was taken out. That test passes with this one.

**The tests.** The three cases are in `tests/live_loop/test_unchecked_load.py` and `test_level_meets_more_room.py`. `test_random_changes.py` plays seven minutes with six random changes:

| batteries answer in | runs over the cap before, of 600 | the worst | now, of 2,000 |
|---|---|---|---|
| 5 s | 115 | 156% | 0 |
| 35 s | 315 | 156% | 0 |

**The cost.** The level can't rise for the last 25 s before a quarter-hour with more room, and for the batteries' response time after any rise. In three metered studies of 30 farms the saving changed by
+0.03%, +0.2% and -0.3%. In the random runs, which change far more often than a feeder does, prompt batteries charged about as much as before, and slow ones about 14% less.
No format changed.
