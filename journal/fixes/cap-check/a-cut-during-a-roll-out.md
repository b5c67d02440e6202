# The discharge under a cut left out uninstalled sites

Date: 2027-01-06. Area: cap-check.

**How it showed.** Found by an independent check on the real programs. Six farms of 14 were cut off, uninstalled sites were stated at 300 kW, and the cap was cut. The farms that heard discharged nothing.
With that 300 kW added, the feeder drew 112% of the cut, with a sum and without (RND-10).

**Cause.** The operator's figure is left out of a closed slot's terms, so that it refuses no round, and the discharge was worked out from those. With no sum it had no measured load beyond the farms' either.

**Fix.** That load now counts towards cancelling absent farms' charging. The figure has no time of day, so it asks for no discharge beyond that, and still refuses no round.
The case was run again once, and drew 95% of its cut with a sum, and 98% without.

**Tests.** `tests/limits/test_cuts_in_a_roll_out.py`: 106% without the fix, with a sum and without.

**Cost.** Where those sites draw less than the figure, batteries discharge more than is needed while farms are away: at most twice what is reserved for their charging. No study was run.
An independent check also raised the figure until it filled the cap, with no farm away. Batteries then carried 90% of their load for a round, and a fifth for some rounds more, for farms that might have missed an outcome.
