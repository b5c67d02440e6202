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

The control step picks among the levels by the surplus and the room that it has.
Each kWh that it stores is worth more than the mix costs. Rounding gives up at most a quarter of the gap between the two prices.

**Result.** The study no longer loses. On 60 seeded days with export from 0 to 0.5 and midday import from -0.1 to 0.15, none loses more than one cell of the
battery is worth. Where export pays less than import costs, the arithmetic is as it was.

**The report's yardsticks had the same fault**, which an independent check found. With export at 0.5 and import at 0.12 or 0.2, twelve farms saved 147,
and the report said that safe fixed limits would save -565, and that 147 was 27% of the optimum. Their plan now prices a charge at the mix that full power
would take, which keeps the optimum a bound, and they charge by the mix that they really get. The report now says 160, and 68%
(`tests/report/test_export_pays_more.py`).

**Lowmere then saved less than fixed limits**, for two reasons.

- A quarter of the gap between the prices can be more than the whole margin. At 0.5 and 0.12 it is 0.095, and a stored kWh gains about 0.04, so any surplus at all barred charging.
  The three levels now divide the margin, which ends at the worth of the first kWh, and the values use the exact mix.
- The mix was chosen before the grant cut the charge, so a small grant did turn a good mix into a bad one. The step now chooses again within the power that it is left.

Twelve synthetic farms saved this in four days, with import at 0.12 from 10:00 to 16:00 and 0.2 otherwise. Each had panels of a random size up to the one given, and twice its usual connection.

| seed, export price, panels, cap | before | levels by the margin | and within the grant | fixed limits |
|---|---|---|---|---|
| 1, 0.5, 60 kW, three times the usual | 243 | 264 | 263 | 270 |
| 1, 0.5, 150 kW, three times | 168 | 176 | 176 | 184 |
| 2, 0.5, 30 kW, three times | 273 | 275 | 275 | 282 |
| 3, 0.25, 80 kW, three times | 178 | not run | 198 | 206 |
| 1, 0.5, 60 kW, the usual | 188 | 171 | 193 | 200 |
| 3, 0.25, 80 kW, the usual | 166 | not run | 193 | 178 |

Fixed limits are still 2 to 4% ahead in five of these. With no sun the two are equal. The cause of the rest was not traced.

**Left as it is.** A farm's bid goes by the import price alone, so it may win room at midday that it then leaves unused.
