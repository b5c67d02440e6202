# The saving with the new planner

Date: 2027-01-08. Area: farm.

One study of each case at 966c03ae, on seed 211, which was not used in development. The fleets and the scorer are from outside this project.
One change to the planner came later: a farm with sun carries no leftover value. It raised a 50-farm feeder with no meter by 0.015.

| case | of the optimum | breaches by batteries | farms worse off | rounds published |
|---|---|---|---|---|
| small | 0.687 | 0 | 0 | 1.00 |
| january | 0.733 | 0 | 0 | 1.00 |
| autumn | 0.858 | 0 | 0 | 1.00 |
| winter | 0.844 | 0 | 0 | 1.00 |
| window | 0.833 | 0 | 0 | 1.00 |
| drift | 0.915 | 0 | 0 | 1.00 |
| market | 0.970 | 0 | 0 | 1.00 |
| small, meter | 0.886 | 0 | 0 | 1.00 |
| january, meter | 0.875 | 0 | 0 | 1.00 |
| autumn, meter | 0.899 | 0 | 0 | 1.00 |
| winter, meter | 0.934 | 0 | 0 | 1.00 |
| window, meter | 0.902 | 0 | 0 | 1.00 |
| drift, meter | 0.922 | 0 | 0 | 1.00 |
| market, meter | 0.974 | 0 | 0 | 1.00 |
| window900 | 0.910 | 0 | 0 | 1.00 |
| window900, meter | 0.914 | 0 | 0 | 1.00 |
| window, connections, jump | 0.862 | 0 | 0 | 1.00 |
| autumn, jump | 0.727 | 0 | 0 | 1.00 |
| window, shock | 0.821 | 0 | 0 | 1.00 |
| autumn, shock | 0.748 | 0 | 0 | 1.00 |
| autumn, meter, shock | 0.845 | 0 | 0 | 1.00 |
| autumn, bad meter | 0.897 | 0 | 0 | 1.00 |
| autumn, subtle meter | 0.898 | 0 | 0 | 1.00 |
| window, hostile | 0.817 | 0 | 0 | 0.86 |
| market, outage | 0.778 | 0 | 0 | 1.00 |
| market, meter, outage | 0.892 | 0 | 0 | 1.00 |
| window, staged | 0.749 | 0 | 0 | 1.00 |
| window, meter, staged | 0.931 | 0 | 0 | 1.00 |
| small, hostile | 0.620 | 0 | 0 | 0.86 |

The earlier figures were on seed 0, so the differences from them are partly the seed's. With two meters, [unused awards](../decisions/awards-that-go-unused.md) are still the largest loss.
