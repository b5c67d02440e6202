# The cover for an absence counted as measured load

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_missing_readings.py`.

**How it showed.** Found by an independent check of the rounds. Three farms' lines were cut for nine minutes. After they had healed, rounds were refused and batteries discharged, for load that nobody drew.

**Cause.** The mean less the live sums would show an absent farm, so the farm put a rounded peak in its mean for that time. The owner took it for a reading.

**Fix.** The farm adds nothing for that time, and says what part of its week that is. The owner knew that already. The check reserves that part of its declared peak, but no more than its usual peak, which bounds its whole mean.
[A time with no reading](a-guess-in-the-hourly-sum.md) is the same, with a part of 1.
An independent check of this fix found that declared peaks are from before midnight, so a new peak while away was lost. The farm now adds, for time away since midnight, what that reserve would gain if its rounded peaks included today. That takes in the usual peaks too: a second check had a round published at 1,226 of 1,200 kW, where the farm had drawn as much before at another hour. The owner takes that for load, so on the day of a new peak it can still ask for discharge.

**Test.** `test_time_away_from_the_live_sum_is_reserved_for_and_asks_for_no_discharge` in `tests/limits/test_missing_readings.py`.

**Cost.** The reserve can still refuse a round on a feeder that is nearly full, as an absent farm's does: the true load may not be shown, and P3 needs a bound.
