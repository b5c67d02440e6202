# The saving with the learned price

Date: 2027-01-08. Area: live-loop.

Shares of the optimum by the outside scorer, on seed 411, which development did not use. Each is one study.

| | window, 900 | window | autumn | winter | small | january | drift | market |
|---|---|---|---|---|---|---|---|---|
| two meters, 2829bc55 | .912 | .910 | .916 | .929 | .909 | .888 | .928 | .975 |
| no meter, 2829bc55 | .907 | .858 | .884 | .860 | .759 | .771 | .877 | .972 |
| no meter, 371390b3, after [a revert](../decisions/cuts-that-chased-noise.md#taken-out-again) | .907 | .855 | .878 | .855 | .752 | .769 | .875 | .972 |

The targets missed are .92 at 900 farms, with meters and without; .96 on `drift` with meters; and .93 for the metered mean of `window`, `autumn`, `winter` and `january`, which is .911.
Seeds matter as much as recent changes: the metered `window` got .889 on seed 312.

At 2829bc55, `window` got .854 with branches, .826 with those and a declared guard, .832 under an export cap and .918 with meters too. Mixed tariffs got .949, and .930 on `autumn`.
None of 41 cases, 13 stresses among them, had a breach or a farm worse off. A second seed was stopped after two of those.

Of 46 scenarios on the real programs, 45 passed at 2829bc55. The other led to the revert, and then passed.
