# The saving after the plainer rules

Date: 2027-01-10. Area: cap-check.

These are single studies at commit 0cee5e19, on fleets and a scorer from outside this repository, with a seed that development did not use. 0.6.0 was not run on this seed, so they show no cost by themselves.
Each fix's own entry has its cost on another seed: from -0.002 to +0.004 in the cases that were run.

| fleet and stress | share of the optimum | breaches | peak over the cap | rounds published | rounds with an alarm |
|---|---|---|---|---|---|
| quarter | 0.753 | 0 | 0.860 | 1.00 | 0 |
| quarter meter | 0.883 | 0 | 0.993 | 1.00 | 0 |
| winter | 0.837 | 0 | 0.930 | 1.00 | 0 |
| winter meter | 0.937 | 0 | 0.993 | 1.00 | 0 |
| autumn | 0.863 | 0 | 0.902 | 1.00 | 0 |
| autumn meter | 0.923 | 0 | 0.992 | 1.00 | 0 |
| window | 0.872 | 0 | 0.912 | 1.00 | 0 |
| window meter | 0.892 | 0 | 0.971 | 1.00 | 0 |
| market | 0.974 | 0 | 0.912 | 1.00 | 0 |
| market meter | 0.976 | 0 | 0.975 | 1.00 | 0 |
| drift | 0.909 | 0 | 0.897 | 1.00 | 0 |
| drift meter | 0.929 | 0 | 0.961 | 1.00 | 0 |
| summer | 0.839 | 0 | 0.806 | 1.00 | 0 |
| summer meter | 0.875 | 0 | 0.993 | 1.00 | 0 |
| january | 0.704 | 0 | 0.927 | 1.00 | 0 |
| january meter | 0.883 | 0 | 0.993 | 1.00 | 0 |
| small | 0.699 | 0 | 0.900 | 1.00 | 0 |
| small meter | 0.906 | 0 | 0.993 | 1.00 | 0 |
| window connections jump | 0.856 | 0 | 0.942 | 1.00 | 105 |
| autumn jump | 0.723 | 0 | 1.036 | 1.00 | 0 |
| window shock | 0.865 | 0 | 0.917 | 1.00 | 0 |
| autumn shock | 0.775 | 0 | 1.025 | 1.00 | 1 |
| autumn meter shock | 0.889 | 0 | 0.994 | 1.00 | 0 |
| autumn bad_meter | 0.921 | 0 | 0.993 | 1.00 | 36 |
| autumn subtle_meter | 0.924 | 0 | 0.992 | 1.00 | 32 |
| window hostile | 0.868 | 0 | 0.912 | 1.00 | 192 |
| market outage | 0.791 | 0 | 0.910 | 1.00 | 0 |
| market meter outage | 0.888 | 0 | 0.974 | 1.00 | 0 |
| window staged | 0.814 | 0 | 0.785 | 1.00 | 0 |
| window meter staged | 0.943 | 0 | 0.993 | 1.00 | 0 |
| small hostile | 0.629 | 0 | 0.900 | 0.86 | 192 |
| small one_meter | 0.699 | 0 | 0.900 | 1.00 | 0 |
| january one_meter | 0.704 | 0 | 0.927 | 1.00 | 0 |
| small hostile one_meter | 0.629 | 0 | 0.900 | 0.86 | 192 |
| small subtle_meter one_meter | 0.698 | 0 | 0.900 | 1.00 | 12 |

No fleet without a stress raised an alarm. The two peaks over 1 are load alone, inside the live sum's unsure floors, so no battery discharged for them.
