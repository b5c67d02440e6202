# A trickle goes on behind a stuck meter

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check of the promises froze a farm's meter. Its battery charged at up to 9 kW, with a clean status, and was idle after about 78 s (FRM-4).
In a test with a trickle of 0.4 kW, that went on for over 15 minutes, and the status named no trouble in 110.

**Cause.** A meter is taken for stuck when it fails to follow a move of the battery that even a coarse meter must show. Stopping a trickle is too small a move.

**Still open.** Under a trickle, a stuck meter and a sound, coarse one on a steady load give the same samples, so no rule on them can stop the one and spare the other.
A larger move would tell them apart, but upwards it is charging that no round has checked, and downwards it needs charge that an empty battery lacks.
Stopping both was not done: it would keep every farm with a coarse meter from charging slowly, which `test_a_trickle_that_a_coarse_meter_cannot_show_goes_on` forbids.

**Test.** `test_a_trickle_stops_behind_a_meter_that_is_stuck` in `tests/farm/test_doubts.py` is expected to fail.
