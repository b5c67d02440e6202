# Running totals that were imported as demand

Date: 2027-01-05. Area: inputs. Test: `tests/farm/test_import.py`.

**How it showed.** `farm import` took a total that is reset every hour, and one that rises in few, coarse steps, and stored them with exit code 0.
Found by an independent check.

**Cause.** A total had to rise in half its rows or in 25 of them, and four times as often as it fell.

**Fix.** Four rises for each fall are enough, however few. So is a column that falls in most hours, always at the same minute, and at no other time.

**Test.** New cases in `tests/farm/test_import.py`, with three regular loads that must still be taken.

**Cost.** A sound file of 25 rows or more in which a column only rises, such as solar from night to noon, is refused. A longer one is taken.

**Still open.** A total of under 25 rows has the bytes of a load that rises for some hours. `8,5` before an unused last column has the bytes of 8 kW with a status of 5.
No rule can take one of each pair and refuse the other. A total that is reset daily and rises under four times a day looks like a load in steps. The test for the first two is expected to fail.

**A test that would have failed in one quarter-hour of five.** `tests/cluster/test_programs.py` imported a load that rose four times and then fell, over and over. That is the shape of a total that is reset,
and [the earlier rule](five-wrong-imports.md) refused it or not by the time of day. It now has the same five values in another order.

## A total with most values missing

Going by the median time between a column's values let hourly readings among empty rows in, but also an hourly total whose gaps are mostly an hour or more. An independent check
left out 60% of a half-hourly total's values at random, and none of 40 files was refused, where all had been. The test is `test_an_hourly_total_with_most_values_missing_is_refused`.
Now 24 gaps of under an hour are enough to look for an hourly reset. All 40 are refused again, and no sound file was. With 80% missing, 10 of 40 two-week files still pass, and with 90% all do.
