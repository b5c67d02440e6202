# Branches nest, and only disjoint sections are summed

Date: 2027-01-10. Area: cap-check. Test: `tests/live_loop/test_random_trees.py`.

## The problem

Network operators state a tree. A sum for each limit would expose farms, since a spur's total less its transformers' often covers one to seven.

## The design

`core/grid/tree.py` forms sections from the leaves up. A branch's total is that of the sections wholly below it, and the same code checks, sells and steers it as before. Prices are worked out from the leaves up, and steps from the head down. A farm gets one signal, the tightest on its path.

| question | options | chosen, and why |
|---|---|---|
| The least section | 8, or 12. With 5% of farms late, a section of 8 has no sum in a third of ticks | 8. Stored branches of 8 to 11 keep their sums. With no sum, seven farms under a cap of 1.8 times their peak earn [about half](holding-a-branch-with-no-sum.md). The two were not studied side by side |
| One to seven farms are left at the head | They take in the smallest section; or they borrow what they lack | They borrow. The first cost a branch of nine its sum in a test, and its spur all of its room. It is still done if no section can spare any |
| A summed branch's farms that are summed higher up | An allowance of their own; or the branch's signal, and a reserve at their connections | The second. It is the reserve for sites that are not installed, so it needed no new rule, and there are seldom more than seven |
| Any number of limits | A place in the outcome for each, at 2 KB; or at most 16 summed | The 16 largest, and the rest are held with no sum. Raising the least section until 16 were left summed none of 20 equal branches |
| Farms of the last release | A new field in the outcome; or none | None. An inner branch's limits are made no looser than its parent's, and such a farm does not charge on a branch that the outcome lacks |

Noise goes by the smallest *summed* cap. A feeder whose branches all have no sum is still steered by its two meters.
