# Farms that had lost their readings hid others' late peak

Date: 2027-01-06. Area: cap-check.

**How it showed.** An independent check of [the fix for a cancelled swing](../export/a-swing-that-was-cancelled.md) had two farms lose their logbooks, and then stop as two newcomers started. The feeder drew 122% of its cap, and 78% before that fix (RND-10).

**Cause.** A farm with no readings sums a guess, as both its mean and its highest demand. That fix cut the summed mean to the farms' stored peaks, which are lower, so the difference counted as swing. When it left the sum, it cancelled what others brought.

**Fix.** Such a farm's mean is bounded by its guess, if that is above its peaks.

**Test.** `test_farms_that_lost_their_readings_hide_no_late_peak…` in `tests/limits/test_late_peaks.py`: 112% without the fix.

**Cost.** Not measured. Nothing changes unless a farm has lost its readings.
