# A farm that had lost its readings was counted at its share

Date: 2027-01-05. Area: cap-check.

**How it showed.** A farm that draws 300 kW at night restarted with an empty disk. Two hours later its feeder of 1,200 kW was at 109%.
Found by an independent review of 2ad6c1b.

**Cause.** With no readings it puts its share, or its battery's kW, in the sum. The owner still held its old peaks, so it did not count as a farm that never reported, and nothing was reserved.

**Fix.** The check remembers which farms' last update had no peaks. While such a farm is in the sum, what its old peaks have beyond that guess is reserved. It costs nothing otherwise.

**Test.** `test_farms_that_have_lost_their_readings_are_reserved_for_by_their_peaks`, in `tests/limits/test_known_loads.py`.
