# A forged rise of a held share outlasted a confirmation

Date: 2027-01-06. Area: store. Test: `tests/enrolment/test_kept_rise.py`.

**How it showed.** An independent check suspected it. With a `held_rise` of 0 in one enrolment, as a thief could have written, a change of the feeder's cap divided by zero, also after `lowmere replicas confirm` (P7).
One that was negative or not finite made the held share so too.

**Cause.** A confirmation kept the figure, and the operator is not shown it.

**Fix.** A confirmation sets it to 1 unless it is finite and at least 1. The share is then held whole until it runs out. It costs nothing, and no format changed.

**Test.** `tests/enrolment/test_kept_rise.py`.
