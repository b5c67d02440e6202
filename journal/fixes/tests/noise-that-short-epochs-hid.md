# The checker judged the live sum's noise only in long epochs

Date: 2027-01-10. Area: tests. Test: `tests/schedules/test_schedules.py`.

**How it showed.** The planted bug of a live sum with no noise was first caught at seed 42, after minutes, so its search had been made to start there.

**Cause.** The checker judged a deviation from 60 samples of one epoch. Faults keep most epochs shorter than that.

**Fix.** Each sample is taken as a part of its epoch's due noise, and short epochs are pooled until there are 60. A long epoch is still judged alone. The search starts at seed 0 again, and catches the bug at seed 2.
