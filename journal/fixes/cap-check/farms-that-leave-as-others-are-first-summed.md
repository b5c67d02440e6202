# Farms that were first summed hid what left with others

Date: 2027-01-05. Area: cap-check.

**How it showed.** In [an independent check](../store/check-after-the-fixes.md#the-second-check), 100 farms of 200 were first summed just as the sites with a weekly peak were cut off.
With batteries that are never full, the peak's hour was 110% of the cap (P3). With 150 it was 116%.

**Cause.** [What is kept of absent farms](what-left-with-absent-farms.md) is what the sum of highest days lost as they left. The newcomers raised that sum.
[Farms that come back](farms-that-leave-as-others-return.md) were allowed for, but nothing was known of those that had never been summed.

**Fix.** The check's state notes which farms some sum has held. In a round with newcomers, the farms that stayed are credited only with what they must have:
the sum of highest days less the newcomers' connections, or the mean demand less their peaks. A tighter bound [missed spikes](spikes-that-newcomers-hid.md).

**Tests.** `tests/limits/test_newcomers_hide_a_departure.py`.

**Cost.** None unless farms leave in a round in which others are first summed. One that left beside 100 newcomers then took under 3% of the cap more, until it was back.
The stored state gains four bytes a farm, in a field with a default. In an older state, the farms with peaks count as summed.
