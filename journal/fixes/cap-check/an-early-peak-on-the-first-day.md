# A weekly peak that came early on a feeder's first day

Date: 2027-01-05. Area: cap-check.

**How it showed.** A weekly peak came an hour early, which is within the design event, and breached the cap. From the feeder's second day on it did not.
Found by an independent check.

**Cause.** The design event moves the week's worst day. The sum held single days only for the coming 90 minutes, and later slots were remembered from the day before, which a new feeder lacks.

**Fix.** Under the first candidate the sum holds the seven days further ahead, by the design event's shift and an hour. Without that hour the cap held too, but the search met the peak
unprepared, and closed those slots.

**Test.** `test_a_weekly_peak_that_comes_early_on_a_feeders_first_day` in `tests/limits/test_known_loads.py`, with shifts of one hour and two.

**Cost.** 56 more values in the sum by default: 1,072, and a share of 24.4 KB where it was 23.2. Four days of 30 measured homes saved 521, against 523, in the form without the extra hour (one run each).
[Privacy](a-sale-on-the-worst-day.md#privacy) was measured with the next change.
