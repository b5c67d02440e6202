# Two meters saw an overload, and batteries stayed idle

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_checking_meters.py`.

**How it showed.** Found by an independent check of branches, on the real programs. Eight of 16 farms were absent, and the feeder ran at 126% for three minutes beside charged batteries.

**Cause.** The load was in the reserves, which never ask for discharge.

**Fix.** Once two meters read over the cap at three sums in a row that don't show it, the overload is taken to be a quarter of the cap, as far as the reserves allow. If it goes on, another quarter is added. That holds for about 15 minutes. At first all the reserves counted, and a second check saw 484 kW of discharge for a need of 100, beside a farm far beyond its listing. Finer steps would empty batteries less. But the sum at which the bit turns is the cap less the missing farms' draw, which may be one farm's.

**Test.** `test_batteries_discharge_for_absent_farms_load_that_two_meters_see` in `tests/live_loop/test_checking_meters.py`.

**Cost.** Batteries give too much, by up to a quarter of the cap. If the load lasts, the overload returns for 50 s as each quarter-hour begins.

**Making up for it.** The 40 s that the meters take to confirm it were not made up for. If the assumed overload is within about 2% of the true one, discharge leaves the draw just under the cap, and the mean can pass it. With loads of 125 to 128%, that was 7 of 120 runs of the model, and at most 100.2%. Making up for an assumed 50 s, and ending each hold as a quarter-hour begins, was tried and gave 14 of 120. The extra discharge hides from the meters that the assumption is too low. Asking them for more would trace an absent farm.

So the making up now waits for a minute, in which the meters can confirm more. The assumed load then counts for one more minute, spread over the rest of the quarter-hour. With six loads from 110 to 150% of the cap and 12 seeds each, 8 runs passed the cap before, at up to 102.2%, and none does now. Batteries give up to 0.6% of the cap more. Test: `test_an_overload_that_only_meters_see_and_that_batteries_can_cover_ends_under_the_cap`.
