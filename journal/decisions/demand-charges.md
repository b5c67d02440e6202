# Demand charges: a peak limit and a reserve, on the planner that we had

Date: 2027-01-10. Area: planner. Test: `tests/farm/test_demand_charges.py`, `tests/tariffs/test_billing.py`, `tests/tariffs/test_demand_in_a_fleet.py`.

## The problem

Many farms pay for each month's highest quarter-hour. The planner knew only prices per kWh, so it charged at full power in cheap hours and raised that peak. With 70% of sites on 7 or 16 per kW, dairy farms got 0.62 of the optimum, and businesses 0.37.

## The design

The peak could be a second state of the dynamic program, which would multiply its cost by the number of levels. It is an input instead: a limit by interval, and a reserve whose cells are worth twice the day's highest price. Bids and any model then follow with no change. The limit comes from the raw week and not from the model's scenarios, so it does not depend on what is learned.

- **The month's peak is not saved apart.** It is read from the logbook, which has every quarter-hour already. So old disks open as they are, an import counts, and a changed tariff is applied to the whole month.
- **A fleet's `demand_price` is given to the simulated farm directly.** In the roster it would have changed a stored type, for a figure that belongs to a tariff.
- **The optimum** gives each farm with a charge its own linear program under the pooled tolls, so it is still an upper bound.

## Trials

These are from a model: the product's planner in quarter-hour steps, with no feeder, and 8% of hours with no charging. Each figure is the saving of the farms that have a charge, over their optimum. The fleets are 16 dairy farms on a window and on a market, 29 businesses in January and in summer, and 16 homes, on seeds 1 and 2. The businesses' loads are the only set that we have. One run each, so differences under 0.01 mean little.

| | window | market | January | summer | homes | mean |
|---|---|---|---|---|---|---|
| knows no demand charge | .328 | .095 | .447 | −.796 | −.425 | −.070 |
| first try: the week is rerun on a plan that ends empty | .778 | .706 | .823 | .636 | .574 | .703 |
| the rerun's plan and the reserve wrap round the day | .860 | .871 | .842 | .732 | .650 | .791 |
| a surprise in load fades by 0.75 an interval, not 0.9 (**the base below**) | .872 | .899 | .852 | .737 | .761 | .824 |

The first try chose limits far too high, such as 100 kW where 51 could be held: the rerun met each morning with no reserve, so low limits seemed to fail.

| one change from the base | window | market | January | summer | homes | mean |
|---|---|---|---|---|---|---|
| a raised limit is only for shaving, never for charging (kept) | .872 | .899 | .852 | .738 | .776 | .827 |
| that, raised by the best day and not the median | .874 | .857 | .852 | .729 | .828 | .828 |
| that, by the second worst | .869 | .880 | .848 | .739 | .750 | .817 |
| the level is chosen daily, not every 6 hours (kept, for a quarter of the cost) | .861 | .896 | .846 | .730 | .761 | .819 |
| the reserve adds 5% of the week's peak, not 10% | .885 | .896 | .859 | .699 | .738 | .815 |
| 15% | .862 | .879 | .837 | .708 | .766 | .810 |
| no days half an hour early and late | .892 | .886 | .853 | .718 | .742 | .818 |
| the reserve counts on all the room to charge, not half | .872 | .894 | .857 | .734 | .744 | .820 |
| on a quarter | .869 | .858 | .844 | .717 | .763 | .810 |
| a fifth of the battery is always kept | .799 | .869 | .770 | .742 | .773 | .790 |
| the charge is priced at 80% | .864 | .913 | .852 | .686 | .760 | .815 |
| no 1% margin under the peak | .875 | .901 | .858 | .744 | .765 | .829 |

The margin stays, since the model's loads are steady and never overshoot. At the third row of the first table, the trained model's scenarios in place of the raw days gave .772, and a reserve with nothing added .749.

## In `lowmere study`

Two meters, an outside scorer, one run each, on a busy machine. None had a breach. Each row has those above it.

| | January, seed 2 | seed 3 | 60 dairy farms | 16 homes | summer | seed 5: January | seed 5: 200 dairy farms |
|---|---|---|---|---|---|---|---|
| no demand charges in the plan | | | | | | .37 | .62 |
| as in the model | .774 | .788 | .847 | | | .785 | .837 |
| the level is chosen again when the room grows | .807 | .803 | .876 | | | .807 | .868 |
| the learned forecaster, which came meanwhile; and the highest level tried asks for no shaving | .795 | .792 | | .707, **one worse off** | .722 | | |
| a level is billed even if the rerun never reaches it | .799 | .795 | .876 | .739 | .742 | .798 | .870 |
| a level that was reached needs no margin | .804 | .797 | | .741 | | .803 | .871 |

- The model missed the largest loss: a level that was chosen at boot, with no room, held the farm at its lowest peak for a day.
- The home that lost had a 220 kW storage heater. A limit of 239 kW looked free, since the rerun's battery was always full before the heater started.
- The fifth row under `no-forecaster` got .807 and .803, so the forecaster costs about 0.008 here. I did not find why. Without the higher top level it got .795 and .798.
- The last row was first tried in the model, where it gained 0.003 to 0.006 on all five fleets. I built it after seed 5 had fallen just short of 0.80. That target is met by less than one run's noise.
- At the fourth row with no meter, 30 homes got .761 and the businesses in summer .719, with no farm worse off.

A second round of the model, on the product's own code, had a mean of .820. Nothing else was clear enough to build: a finer search of levels .827, a reserve of 5% .827, one that grows with the price .820, one of 15% of each load .821, one by the spread of daily peaks .812, and rule 3 by the second best day .829, which lost on both sets of businesses.

## What it costs

Without a demand charge, a week of 16 homes was dispatched identically before and after. With one, a farm's round and four plans took 5.7 ms an hour against 5.2, as means of three runs. The process has 1.8 MB more compiled code, of 180, and the month's draws take 12 KB.

The real farm's program, on a load that jumps between 10 and 65 kW six times a quarter-hour, kept under a peak of 40 kW with a battery up to 6 s late. The highest of 28 quarter-hours was 40.25 at 15 s, and 40.59 at 30 s.

## Odd days

[One odd day raised the next month's charge](../fixes/farm/peaks-that-were-not-paid-for.md), so the levels are now chosen without days whose peak is over 1.5 times the median day's. That figure was set by judgement, and no other was tried. Dropping the worst day always would leave two odd days as bad as one was.

With no meter, 70% of sites on a charge, and an outside scorer, in one run each:

| share of the optimum | before | after |
|---|---|---|
| 29 businesses in January | 0.652 | 0.655 |
| 24 Swiss homes in autumn | 0.786 | 0.785 |

Neither had a breach, or a farm that was worse off. The charges held at all hours, so these say nothing of the fix for weekdays. A day at under 1.5 times the median can still set the level.
