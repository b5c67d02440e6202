# Late readings counted in the quarter-hour in which they arrived

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_lost_and_late_meters.py`.

**How it showed.** An independent check of the caps delayed two sound meters by 15 s, with a surge 19 s before a quarter-hour's end. The proof cleared a mean of 906 kW under a cap of 900.

**Cause.** The means were integrated by the owner's time.

**Fix.** A meter's reading, or a live sum, counts at the time at which it was taken. If two meters differ and one is later, its changes also widen the bounds by its delay.

**Cost.** A quarter-hour's record is whole only once its last readings have come.
