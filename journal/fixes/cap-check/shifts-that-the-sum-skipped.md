# The sum skipped some shifts of a wide design event

Date: 2027-01-05. Area: cap-check.

**How it showed.** In an independent check, with `design_shift_h` at 2. A daily routine of a quarter of an hour came 45 minutes late. With batteries that are never full, the feeder drew 121% of its cap.

**Cause.** The sum holds [nine shifts](events-smaller-than-the-design-event.md). With more than an hour either way those are not every quarter-hour, and a short routine falls between two.

**Fix.** A farm replays every shift, and gives for each of the nine its worst up to the next. `lowmere verify` does the same.

**Test.** `test_one_that_moves_by_less_than_the_step_between_the_sums_shifts`, in `tests/limits/test_short_routines.py`.

**Cost.** None with a shift of an hour or less, whose values are the same. With more, each farm's worse of two shifts adds up; that saving was not measured.
