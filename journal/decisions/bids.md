# Bids in place of the bold line search

Date: 2027-01-05. Area: cap-check.

**The problem.** The bold check took every battery to be hungry, and shared the cap by claim. So room was checked for batteries that were full, and
scarce power did not go to those that valued it most. A probe with oracles put that at 0.03 to 0.05 of the optimum on measured homes.
[The design](../../docs/bids.md) is an hourly sale.

Figures are shares of the optimum, by an outside scorer. `eve` is `autumn` with an evening tariff. Only seeds 0 to 2 were used, so none is a held-out result.

## What it earns

`lowmere study`, seed 1, with meters and the planner that mixes its scenarios. No run had a breach, or a farm worse off than idle.

| | autumn | eve | winter | window, 200 farms |
|---|---|---|---|---|
| the line search | 0.866 | 0.887 | 0.880 | 0.917 |
| **bids** | **0.924** | **0.912** | **0.933** | **0.945** |
| bids, if every farm overbids | 0.887 | 0.902 | 0.926 | 0.936 |
| what a tenth of farms gain by overbidding: together; the most for one | 2%; 10% | 5%; 23% | 6%; 10% | 3%; 8% |
| whole-run money, over the line search's | +4.4% | +2.8% | +4.2% | +4.1% |
| a farm's saving over its own with the line search: 5th, 50th, 95th percentile | 0.90, 1.01, 1.12 | 0.83, 1.00, 1.15 | 0.72, 0.98, 1.28 | 0.90, 1.02, 1.13 |
| farms that save over 5% less; over 20% less | 12%; 1% | 28%; 3% | 41%; 12% | 14%; 0% |

The line search had lost ground in the check's rewrite: before it, seed 0 got 0.892 on `autumn`, 0.923 on `winter` and 0.924 on `window`, where bids now get 0.933 and
0.928 on the last two. So the gain over the older product is smaller than the table's. At 900 farms, `window` went from 0.905 to 0.935, with the higher ceilings below.
`winter` has many losers: with every farm overbidding it has as many, so the price is not the cause.

## Choices

These are from a probe on arrays with an ideal regulator, whose figures differ from a study's by up to 0.01.

**Ceilings.** "Gain" is that of a tenth of farms that bid what they could use at any price, together. Seed 1.

| ceilings | autumn, eve, winter, window | gain | if all overbid |
|---|---|---|---|
| the line search, for comparison | .885, .882, .930, .919 | | |
| none | .907, .912, .935, .935 | 10, 19, 50, 14% | .882, .879, .929, .895 |
| fixed kW for each kWh | .906, .899, .934, .927 | 6, 1, 6, 1% | .888, .888, .930, .921 |
| 16 down to 0.9 even shares of the headroom | .912, .914, .935, .934 | 4, 13, 13, 11% | .908, .892, .932, .919 |
| 8 down to 0.8 | .913, .914, .935, .934 | 4, 7, 7, 6% | .908, .892, .932, .919 |
| **6 down to 0.8** | .914, .911, .935, .932 | 2, 3, 4, 2% | .908, .892, .932, .918 |

The second and third rows planned on 1.5 shares and the last three on 1, which alone moves `autumn` by 0.006.
The 8 was built first. In studies its gain was 3 to 10% together, but up to 37% for single farms on `eve`, so the 6 replaced it.
A floor under honest bids, of half the ceiling, left fewer losers and cut single farms' gains to 12%, but lost 0.01 on `eve`. It was not built.

**What a plan counts on.** The bold search gave a limit for the whole day, and bids don't. With no limit, `autumn` fell to 0.846, since batteries all waited
for the cheapest hour. With 0.5, 0.85, 1.2 and 2 even shares it got 0.845, 0.904, 0.919 and 0.882; the other fleets hardly moved. That peak is narrow, and was tuned on one set of homes.
Counting on the usual price added up to 0.006 on measured homes, and cost up to 0.004 on `window`. Smoothing bids over prices added 0.001, and was left out.

**A late farm can't know whether it was in the sum.** Listing the absent in each outcome would grow with the feeder. The ceilings are public, so the reserve holds them.

**Bids are saved.** The first version kept them in memory, and bid nothing after a reboot. That answered one check with two different shares.

## A shock and bad meters together

Demand rises by a quarter and runs an hour late. With one meter failing in three ways, `autumn` and `window` had no breach. When **both** meters read 15% low
from that moment, nothing can see it until the next round, and bids are worse than the line search was, since little of the checked draw goes unused. Breaches and peak, seed 0:

| the part of a farm's rise in load that comes off its award | window | autumn | autumn, with no shock |
|---|---|---|---|
| the line search | 1; 101% | 3; 107% | 0; 98% |
| none | 4; 116% | 3; 108% | |
| a half | 4; 114% | 3; 106% | 2; 106% |
| **three quarters** | 4; 109% | | |
| all | 4; 108% | 3; 105% | |

In the probe, all of it cost up to 0.006 on `eve`, and three quarters about 0.001.

## What bids give away

`benchmarks/privacy --meter`, 30 days, seed 0. The attack takes the least of the ten prices' sums as a less noisy look at the load, and subtracts retries to find
one farm's bids. The table has the part of a farm's variance that all attacks recover, without the bids and with them. Better attacks may exist.

| farms | typical | largest | middling | cut off |
|---|---|---|---|---|
| 30 | 56.7; 56.8% | 74.4; 75.0% | 86.8; 87.1% | 53.0; 53.1% |
| 100 | 29.8; 32.2% | 74.2; 74.7% | 68.3; 70.8% | 24.8; 25.4% |

That is at most 2.5 points, and the first figure leaves out the line search's own 288 values, so nothing was added to hide them.

## Not measured

Rounds of 30 minutes; the real programs ran with 60 and 15. Bids with no meter.
