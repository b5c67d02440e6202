# Farms that leave fallback unasked

Date: 2027-01-05. Area: live-loop. Test: `tests/coordinator/test_between_rounds.py`.

**How it showed.** In [an independent check](../store/check-after-the-fixes.md#the-second-check), a late outcome took a feeder of 900 kW to 1,250 kW until the next signal (SIG-4).
The end of a cut in the cap that no round had checked did the same, whether it was cancelled or ran out.

**Cause.** In both cases farms take fallback's allowance by themselves. The draw falls, so the level rises to 1, and they all start again at it. The owner started
the level afresh only after a fallback that the operator had ordered.

**Fix.** With each outcome the live loop is told when farms will take the next for missed, two minutes early for their clocks, and which caps it was checked for.
When either reason for fallback ends, the level starts afresh, within the firm allowance and the headroom. A cap that rises now brings a signal at once.

**Tests.** In `tests/live_loop/test_level_meets_more_room.py`, and `test_the_end_of_a_cut…` in `tests/coordinator/test_between_rounds.py`. The late outcome's test had been expected to fail.
It keeps its load, times and limits, and now tells the live loop when the round is missed, as an owner does. Another test holds that time to a real farm's.

**Cost.** Charging takes about half a minute to come back in full. The owner's stored status has one more field, `on_fallback`, with a default, so that a new owner knows.

**Left.** The owner can't know of farms that missed a round through their own connections. Many that come back at once are batteries that all start at once, a [known issue](../../../docs/known-issues.md).

## Just before a quarter-hour with more room

An independent check ended a fallback 1 s before a quarter-hour with twice the allowance, and the level fitted only the present one: 122% of the cap until the next signal.
The level was fitted to the coming span first, on the belief that farms were using what it released, and started afresh only then. The two steps have changed places.
The test is `test_so_does_the_level_at_which_farms_leave_fallback…`. It costs nothing more.

## A round that opens late

The same check found a third way into fallback. A farm waits 30 s for a round to open, and then takes it for missed until it does. An owner that could read the store
but not write to it went on signalling, and its level stood at 1 when the round opened two minutes late and freed every farm (SIG-4). The same follows a clock that was in doubt.

An owner that opens a round over 30 s late now starts the level afresh, and signals at once. The test is `test_farms_that_a_late_opening…`, in `tests/coordinator/test_between_rounds.py`.
The cost is half a minute's charging after such an opening.
