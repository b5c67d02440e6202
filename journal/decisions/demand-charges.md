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
