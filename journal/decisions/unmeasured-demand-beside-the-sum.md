# Demand that no reading shows is stated beside the sum

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_unmeasured_demand.py`.

**The problem.** A farm with [unproved solar](../fixes/drivers/solar-that-never-answered.md) added its connection to the sum's days. The check takes demand above net load for sun, so that reserve passed for sun that the import cap needs, and the export cap yielded: 264 kW under a cap of 100, found by an independent check of the farm.
The first answer was to switch the reserve off under an export cap, which let import reach 121%.

Reading the code showed the same fault for every other guess in those days. With 16 of 40 farms affected, a load that fits with no sun, and an export cap of 500 kW, farms with no signal might export:

| the 16 farms | before, kW | after, kW |
|---|---|---|
| solar unstated, or unproved | 4,504 | under 500 |
| no history | 4,504 | under 500 |
| in shadow mode | 2,472 | under 500 |
| new to the live sum, so that their withheld time counted twice | 497, with a false alarm | under 500, with none |

**The options.**

| option | result |
|---|---|
| The owner takes a declared connection out of the need for sun | Not built. It needs no new field, but the farm's readings are then in no sum, so the need is too low. Such farms also hide nobody in the days' sum |
| The farm adds only readings, and one flag says that its solar is unproved | Not built. It leaves shadow mode and lost readings as they were |
| The farm adds only readings, and states the rest in kW for each block | Chosen. One field covers all four cases |

The check adds `Gaps.unmeasured_kw` to the worst day, and works out the need for sun from the readings alone. An unproved farm declares its connection as its peak, and its usual peaks as they were read, since no solar figure changes the net load.
This deleted the altered week, and the special case for export caps.

An owner of the last release would ignore the field. So `Check.reserves_unmeasured` says that the owner reads it, and without that a farm adds the figure to its values as before. A farm of the last release still lifts the export cap until it is upgraded.

**Cost.** An unproved farm counts at its readings and its connection together, where it counted at its connection. That takes only fallback allowance. A liar can likewise take up to twice its connection of that allowance. Fleets with no such farm are unchanged: two measured fleets saved the same share of the optimum, 0.721 and 0.728.
