# A busy farm in shadow mode counts past its connection (open)

Date: 2027-01-10. Area: cap-check. Test: `tests/privacy/test_open_bugs.py`.

**Found by** an independent check of privacy. A farm that drew 130 kW on a connection of 150 added 237 kW to the worst day. That lowers everyone's fallback allowance, and breaches nothing.

**Cause.** Its readings and [its unmeasured demand](../../decisions/unmeasured-demand-beside-the-sum.md) are each cut to its connection, and the owner, who has only the total of the first, adds them.

**Tried.** The farm cut its days to its connection less what it states. Those days also show how much sun the import cap needs. With 16 unproved farms of 40, that need fell from 944 kW to 490, so curtailment could have overloaded the feeder. It was not kept. Stating less instead would show the farm's load in the clear.

**What would work.** One more row in the sum, for the readings and the unmeasured demand together, with its own range proof. That is a new format of the sum, which farms of 0.7.0 can't join.
