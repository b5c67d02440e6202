# A small branch draws the same part of its peaks as its neighbours

Date: 2027-01-10. Area: cap-check. Test: `tests/coordinator/test_small_branch_alarms.py`.

**Problem.** An independent check of the live loop got `over_cap` on two branches with no overload: three pumps that took turns, and three farms whose solar covered their cooling. The alarm [added up usual peaks](../fixes/pages/a-small-branch-that-was-green.md), which are of demand and of four hours. No total of three farms may be taken, and farms that take turns declare just what farms that coincide do. So any rule is an estimate.

**Options.** The hourly sum has the mean load of the farms around the branch, by quarter-hour. Each rule was tried on 1,500 random branches of three in three practice fleets, with exact sums of 12 farms. The first columns are the part of branches that get the alarm at some time of day, by their true peak on a mean day. The last is the hours a day with the alarm while the load is under 80% of the cap, on a branch that peaks at 125%.

| rule | fleet | 80% | 110% | 125% | 150% | false hours |
|---|---|---|---|---|---|---|
| usual peaks, added up (before) | dairy | 0.01 | 1 | 1 | 1 | 6.4 |
| | measured homes | 0.22 | 1 | 1 | 1 | 9.7 |
| | measured businesses | 0.76 | 1 | 1 | 1 | 10.4 |
| only what the sum proves: its load less the others' peaks | dairy | 0 | 0.01 | 0.25 | 0.66 | 0 |
| | measured homes | 0 | 0 | 0 | 0.02 | 0 |
| | measured businesses | 0 | 0 | 0.06 | 0.21 | 0 |
| **those peaks, times the sum's load over its farms' peaks** | dairy | 0 | 0.88 | 1 | 1 | 0.04 |
| | measured homes | 0 | 0.23 | 0.62 | 0.96 | 0.09 |
| | measured businesses | 0.08 | 0.68 | 0.91 | 0.99 | 0.58 |

In sums of 100 farms, the proof found no overload at all. The chosen rule then found every dairy branch at 125%, and 72% of the homes' at 150%.

**Choice.** The last rule. One farm that passes the cap alone with no sun is told too. With no sum, only one farm's peak counts, but under a temporary cap they still add up, as they do for a feeder. Wherever declared peaks don't fit, the notice stays and the page is not green.

**Cost.** A moderate overload among very uneven loads now gets that notice, where it had the alarm.

**What stays.** A branch that is unlike its neighbours is misjudged, either way. Each farm could declare its mean load over four hours as well, which would settle steady loads, pumps and solar. That was not built, since it shows more of each farm. A new overload is told only once peaks are declared, after midnight UTC. Telling it sooner takes a figure or a flag from three farms about the present hour, which P5 forbids.
