# A restore was blamed on the clock

Date: 2027-01-06. Area: clocks. Test: `tests/coordinator/test_future_round.py`.

**How it showed.** During a restore, an independent check saw owners warn that "the owner's clock is 416666667 days before the start of round 9999999998".
The clocks were right, and no round was lost.

**Cause.** A restore holds the rounds by naming the highest possible round as the first that may run. The owner took the one before that for its last round,
and judged its clock by it. `status` and the operator's API already left that number out.

**Fix.** While a restore holds the rounds, the owner judges its clock as if it had no last round. A jump, or replicas that disagree, are still doubted.

**Test.** `test_a_restore_holds_the_rounds_without_blaming_the_clock` in `tests/coordinator/test_future_round.py`. **Cost.** None.
