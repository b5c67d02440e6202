# A farm that boots with the time of a power cut

Date: 2027-01-05. Area: clocks. Test: `tests/farm/test_vouching.py`.

**How it showed.** An independent check of [the fix for clocks that are all ahead](every-clock-ahead.md). A controller with no battery-backed clock boots with the time at which it lost power,
and is set right a little later. If it reached the owner in between, it went on telling the old time. After an outage of most farms and the replicas, rounds were held until `confirm-clock`.

**Cause.** The owner repeats the last round's `Open`, which is of the hour of the outage. The farm took that as proof of its own clock, though the owner's time in it was hours later.
The correction then looked like a jump.

**Fix.** A farm takes its clock as proven only if it also agrees with the owner's.

**Test.** `test_a_farm_that_boots_with_the_time_of_a_power_cut_vouches_once_that_is_set` in `tests/farm/test_vouching.py`. **Cost.** None.
