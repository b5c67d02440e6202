# A heavy day that returned was not shaved

Date: 2027-01-10. Area: planner. Test: `tests/tariffs/test_odd_peaks.py`.

**Found by** an independent check of [the fix for odd days](peaks-that-were-not-paid-for.md), before any release had it. A farm drew 60 kW for four hours on Mondays, Wednesdays and Fridays, and 25 kW on other days. In `lowmere study`, 0.7.0 held its month's peak at 37 kW. After that fix it was 61 kW, against 63 with an idle battery.

**Cause.** Three days in seven still count as odd, so the level was 22 kW. While the load was over that, the limit was what the charge could hold on the median day, which was a light one. So the battery emptied itself in three hours.

**Fix.** That median leaves out the days whose peaks are under two thirds of the present load, unless all are. Charging still keeps to the light days' level. The peak is 37 kW again, and the study with one odd day in May still has 26 kW in June.

**Cost.** A load that is as high as a past heavy day's is taken to last as long, so a short one is shaved less than it could be, as in 0.7.0.
