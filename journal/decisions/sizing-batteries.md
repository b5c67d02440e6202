# Sizing batteries by real studies of sample weeks

Date: 2027-01-10. Area: farm. Test: `tests/report/test_sizes.py`.

**Problem.** To size a battery took an edit, an import, a study and a report for each size and season. Nothing joined the seasons, and the payback had no interest or life.

**Options.** The optimum of each size would be quick, but farms get 0.7 to 0.9 of it, and less as larger batteries fill the feeder, which is just the effect that decides the size. A whole year for each size is 365 days of study in a row. Twelve weeks, each after a day that is not counted, are 96 days that run side by side. I chose the weeks, and did not measure them against a whole year.

A week's peak is lower than its month's, with a battery and without. I did not measure which way that moves the saving on a demand charge.

| one run each, on a machine with twice as much work as cores | processes | CPU | wall |
|---|---|---|---|
| 24 farms, 4 sizes, 12 weeks | 4 | 56 min | 31 min |
| 900 farms, 1 size, 1 week | 6 | 24 min | 19 min |

So a size and week take about 70 s of CPU for 24 farms. Four sizes for 900 farms over a year would take 19 core-hours, by scaling. For a large co-op, study a sample of farms under a cap in proportion.
