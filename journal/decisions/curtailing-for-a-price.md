# Curtailing while export costs money, paid for by grants

Date: 2027-01-10. Area: live-loop. Test: `tests/tariffs/test_export_that_costs.py`, `tests/farm/test_solar_limit.py`.

**Problem.** A farm curtailed only under an export cap. With export at −0.10 for four hours, one with 100 kW of panels paid 27.71 a day to export.

Curtailing is not free for the feeder. All farms see the same price, so all would stop exporting at once, and the draw would rise by their whole export. The hourly check counted on that solar.

| option | why not |
|---|---|
| An export share of 0 while the price is negative | A farm with no signal would take away solar that the import cap needs. Not built. |
| Curtail at once under any fresh signal, and stop for the quarter-hour when the feeder is full | Safe only if the loop can give the step back, and needs a latch. Not built. |
| **Each signal lowers the farm's export by what its battery leaves of the grant** | Chosen. The owner has already counted that room as taken, so it needs no change. |

With six farms of 80 kW of panels, all hearing the signal, export in those hours fell by over 98%, with two meters and with none. With 8% deaf it fell by 88% and 90%. On a feeder of 650 kW that would draw 770 with no export, the highest quarter-hour was 645 kW.

With two meters a whole cut does not give the solar back, since it may be a probe of the meters. A request to discharge does.

A farm with no battery has no grant, and so does not curtail. The planner still values export at its negative price, which is right when the grant does not come. In a fleet, `curtails` must be stated: its default of 1 only says that curtailing is allowed under a cap.
