# A filled gap asked for discharge

**How it showed.** While fixing [the guess for lost readings](a-guess-in-the-hourly-sum.md). A site that drew 3,000 kW on one day, and exactly nothing on six, counted at 3,000 kW in the mean. The check paged, and asked every battery to discharge.

**Cause.** A zero, a stuck run or a gap may hide load, so it is filled with the highest reading at that time of day. The sum had only that upper figure, and took it for a measurement.

**Fix.** Beside its values, a farm says by how much its mean may be above the mean of what it read: one power of two for each four hours (`core/limits/gaps.py`). The sum is the most that the load can be, and the sum less those figures is the least.
Charging and publishing go by the most, as before. Discharge and the page go by the least. So such a site can still refuse a round, which is right: a meter that has been dead for six days reads the same.

The same figure holds the cover for time away on the day of a new peak. An independent check had shown that asking for discharge too.

These were argued, and not built:

| option | why not |
|---|---|
| A second row in the sum, of what was filled in | If one farm has gaps, that row is a sum of one farm (P5) |
| Withhold the gap, as for an absence | It tells the very quarter-hours in which a site was idle. And its reserve is the week's highest peak, so more rounds would be refused |
| Fill with the mean of the other days | A gap on the heavy days would lower the checked sum (P3) |

**Tests.** `test_a_site_that_is_idle_on_most_days_asks_for_no_discharge` and the two after it, in `tests/limits/test_missing_readings.py`.

**Cost.** Six coarse figures leave a farm that has gaps. Being coarse, they can hide a small true overload from the hourly forecast, which leaves it to the live loop.
