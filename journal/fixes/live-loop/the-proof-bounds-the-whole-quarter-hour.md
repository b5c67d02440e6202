# The proof cleared real breaches, and signed false ones

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_what_is_said.py`.

**How it showed.** Found by independent checks of the caps and of the operator's tools. It said `no` when a surge fell in a gap of 170 s, when one farm's meter read a third, and when the sound meter read over twice the cap. It said `yes` when one sound meter read under the cap, and for export while importing farms were absent.

**Cause.** Its least and most were no bounds. They left out unmeasured seconds, the guard, any meter that was not steered by, a gain that had been found low, and what absent farms may do the other way.

**Fix.** Every reading has a least and a most that hold all of those. A change between two meters' readings counts at its worse end, and two sums count at their mean, with a margin for noise. At first sums counted at the worse end too, but a second check found that a small feeder's noise then made full quarter-hours `possibly`: the model's sum had a third of that noise. Doing so only for large steps failed too, since the loop's own cuts are such steps. So the timing of a step in a sum, up to 5 s of it, now comes out of that margin. A gap of over 15 s counts at what the feeder can draw at all: its connections, or twice its cap. The rule of 720 s is gone.

Earlier records can't be mended. Those of a sum say `possibly`. Those of meters get the gap and the old tolerance of 4%. One whose sound meter read over twice the cap can't be told from a sound record, so it still says `no`.

**Test.** `test_through_faults_the_truth_is_within_the_bounds_of_every_reading_and_quarter_hour` and its neighbours in `tests/live_loop/test_what_is_said.py`, and `tests/coordinator/test_proof.py`.

**Cost.** More rows say `possibly`: a full quarter-hour with a failover in it, and a small breach that one farm's false report could explain. The alarm is raised for the second all the same.
