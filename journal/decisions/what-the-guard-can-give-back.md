# What the guard can give back with no meter

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_reserve.py`.

**Problem.** Businesses with no meter saved less than in the release before. And an outside prototype had gained 0.02 to 0.035 by letting a farm charge up to its floor, under a lower guard.

Each figure is the share of the optimum, from one study on seed 5, on a busy machine. Earlier work puts one run's noise at 0.003 to 0.01. None had a breach.

**The loss.** Businesses in summer got 0.843 at 5aab0686, and 0.768 from 1fb86439 on. Between them, [one fix](../fixes/live-loop/a-change-of-ranges-showed-a-large-farm.md) made the guard at least the export of any site that exports more than it imports. That took it from 25% of the cap to 39%, by day and by night. Its reason was that hidden export then paged and drained batteries for nothing. A lift [is now unsure](a-floor-in-the-live-sum-is-unsure.md), and hidden export counts in it only while the sun may shine. So the rule is deleted, which gives **0.836**. By day, an overload within that site's hidden export only stops charging.

The same fix doubled the cost of a floor in the choice of the guard. That stays, as the table says. In January the businesses got 0.747 at 5aab0686, so it explains half of their loss of 0.019, and I did not find the rest.

| | 30 homes | businesses in January | in summer | the floors, of the cap |
|---|---|---|---|---|
| without that rule (chosen) | 0.721 | 0.728 | 0.836 | 0.02, 0.15, 0.09 |
| a floor costs 0.1 kW, not 0.2 | | 0.737 | | 0.05, 0.21, 0.15 |
| a farm may charge up to its floor | | 0.728 | | as the first |
| that, with a lift costing half and a floor 0.1 | | 0.739 | | 0.08, 0.26, 0.22 |
| the same, with a floor costing 0.05 | 0.734 | 0.737 | 0.850 | 0.13, 0.34, 0.32 |
| the same, with a floor costing nothing | 0.726 | | | 0.20, 0.40, 0.41 |

**Charging up to the floor gained nothing by itself**, with no meter or with one (0.825 to 0.826). It was tried in studies only, as `grant = max(base, floor - load) + increment` unless the cut is 1, and is not in the product. The lower guards gained about 0.01. But an overload within the floors gets no alarm and no discharge, and they would have made that zone up to six times as wide. I chose the narrower zone. One feeder meter gains ten times as much.

**Not tried.** With one meter, floors cost room and save little guard. They stay, because they also hide a large farm from the live sum.
