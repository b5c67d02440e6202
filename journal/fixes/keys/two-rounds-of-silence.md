# A cut-off farm stayed above its share for three and a half rounds

Date: 2027-01-05. Area: keys. Test: `tests/protocol/test_farm.py`.

**How it showed.** A farm with a share of 50 kW was cut off just after an outcome. From two to three and a half hours later it drew 201 kW, charging.
The cap was kept, but P4 promises the share after two rounds.
Found by an independent review of 2ad6c1b.

**Cause.** `CONTACT_ROUNDS` counted the round that was heard, two missed ones, and half of a third. The history check and the monitor went by the same figure.

**Fix.** All three go by two rounds from the start of the last round whose outcome was heard, the earliest moment at which the farm can have been cut off.

**Test.** `test_fallback_comes_after_two_rounds_with_no_outcome_and_not_sooner` in `tests/protocol/test_farm.py`. The tests that spelled out the old
moment now spell out the new one, from both sides. With rounds of 3 s, one slow round now means a moment of fallback, so the test of a stolen
replica asserts that the thief's order to fall back is gone, and then waits for the farm to be out of fallback.

**Cost.** A cut-off farm keeps to its share 90 minutes sooner. One that has missed a single round is in fallback from the next round's start until its outcome.
