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

## What it earns

These are shares of the optimum for 200 synthetic dairies over 14 days, with the usual faults, on seed 0. Half are on a spur, with transformers of 3, 5, 12 and 24 farms. No run had a breach or a farm worse off. Planning alone inside fixed shares earns 0.70, with 22 breaches. Each is one run, on a busy machine.

| | two meters at the head | no meter |
|---|---|---|
| as first built | 0.774 | 0.752 |
| floors weighed by depth | 0.798 | 0.781 |

On seed 5, with meters, it earned 0.859. The first run never took the feeder over 0.87 of its cap. A farm with a mean of 212 kW had 92% of its transformer's cap as its connection. That branch chose a floor of 1,096 kW for it, to keep its own guard small, and the difference then lifted the spur's sum and the feeder's too. `guard_for` now counts a floor once for each branch that it is under, which made it 562 kW. Counting the feeder as well would change flat branches, and was not tried.

The small groups pay the most. In the first run, the transformer of 12 saved half of what its farms would alone, and that of 5 under a quarter.

Flat branches are as they were: 32 rounds of the same fleet with four of them gave the same dispatch, byte for byte, with meters and without.

Three replicas of the last release, with nine farms on a branch, were upgraded in turn while it charged. The branch's 5-second means stayed between 489 and 515 kW, of 700. A transformer of three was then put inside it. Its farms did not charge until they too were upgraded, and then drew 196 of 330 kW. An earlier trial left them at 80 kW two minutes after their restart, with the branch above them full.

One feeder of 10,000 farms and 2,000 branches, all with export caps, took 2.3 s of one core to work out, check and encode a round's limits. Its stored inputs were 1.4 MB, and the longest message to a farm 1.4 KB.

## The size of the live loop

The aim was to leave `core/live/` shorter than the last release's 3,352 lines. It had 3,664, and nesting added 20. Building constraints in one place, and shorter bookkeeping, took off 54 with no decision changed. The rest would have meant deleting the checks of meters, each of which holds a fault of the model, or moving files. So the aim was missed.
