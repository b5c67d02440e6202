# A battery stored sun that would have sold for more

Date: 2027-01-10. Area: farm. Test: `tests/control/test_export_pays_more.py`.

**How it showed.** Export paid 0.15, and import cost 0.16, or 0.02 at midday. In a study each farm stored 105 kWh of its sun a day,
and lost 2.49 a day against an idle battery. It was found by an independent check against other projects' bug reports.

**Cause.** The planner's values must be concave, so it held the cost of the surplus down to the cost of import. But a farm can't import
until its surplus is gone. The true cost of a charge is concave in its size: dear at first, and then cheap.

**Options.** Only the last was built.

| option | why not, or what it does |
|---|---|
| Price the whole charge at the export price | It never loses, but 0.1 kW of surplus would then bar a battery from negative import prices |
| A planner on total values, which need not be concave | Each cell needs a search over moves, in the hottest loop of a study |
| Price a charge at its mix of the two, with the grid's part rounded down to quarters | It is the convex hull of the cost, so the values stay concave. The control step gets one level of charge for each quarter |

The control step picks among the levels by the surplus and the room that it really has, so a small grant can't turn a good mix into a bad one.
Each kWh that it stores is worth more than the mix costs. Rounding gives up at most a quarter of the gap between the two prices.

**Result.** The study no longer loses. On 60 seeded days with export from 0 to 0.5 and midday import from -0.1 to 0.15, none loses more than one cell of the
battery is worth. Where export pays less than import costs, the arithmetic is as it was.

**The report's yardsticks had the same fault**, which an independent check found. With export at 0.5 and import at 0.12 or 0.2, twelve farms saved 147,
and the report said that safe fixed limits would save -565, and that 147 was 27% of the optimum. Their plan now prices a charge at the mix that full power
would take, which keeps the optimum a bound, and they charge by the mix that they really get. The report now says 160, and 68%
(`tests/report/test_export_pays_more.py`).

**Left as it is.** A farm's bid goes by the import price alone, so it may win room at midday that it then leaves unused.
