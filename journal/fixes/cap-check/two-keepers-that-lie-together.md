# Two keepers of one group can move a sum (open)

Date: 2027-01-09. Area: cap-check. Test: `tests/hostile/test_keepers.py`.

**How it showed.** In [the attacks on the range proofs](../../decisions/range-proofs.md). An independent review listed it as a hole with no attempt on record. It takes two farms' keys, which is outside the fault model.

**Cause.** Three keepers hold each share, and the total that two of them give is taken.

**Why groups of three can't mend it.** Suppose that two members give one total, and the third gives another, or none. The owner sees the same whether the two are lying or the one is.
If it refuses the total, one farm can stop a feeder's rounds (P7): on a feeder of nine, every farm is a keeper, so others can't always be seated. If it takes the total, two can move the sum. No check of the total helps, since it is a sum of masks and noise that only the group knows.

These were argued, and not built:

| option | why not |
|---|---|
| Try again with others if a third member differs | The pair need only be faster than the third, for which no round may wait long (RND-11) |
| Groups of five | Three then do the same. It takes 15 keepers, where a feeder may have 9 farms, and gives more farms each seed |
| Draw keepers by a secret | The day's first check names them to every farm, so a thief still has the rest of the day to choose. Drawing for each round makes every keeper agree a key with every farm each hour |
| Have farms commit to their masks, and keepers prove their totals | This would end it. It needs homomorphic commitments and a range proof for the noise, which the libraries in use don't offer |

A false sum can raise the fallback allowance, but a grant still fits the live loop's own measurement, whose keepers are drawn apart.

**Test.** `test_two_keepers_of_a_group_cannot_lower_the_sum` in `tests/hostile/test_keepers.py` is expected to fail.
