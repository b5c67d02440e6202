# Farms were assumed to curtail

Date: 2027-01-09. Area: export. Test: `tests/limits/test_export_shares.py`.

**How it showed.** A reading of the documents found it, and an independent check ran it: with default drivers, export was 358% of the cap.

**Cause.** The roster's `curtails` is true by default, no driver curtails by default, and shadow mode sends no limit.

**Fix.** Each update says whether the farm is live, its driver delivered the last limit, and its solar has not stayed over a limit for a minute in the last day. Any other farm counts at its export connection, and is named. With two such farms in ten, export is 97% of the cap.

A silent farm keeps its last word, since its inverter falls back by itself. Counting every late farm at its connection would end most shares in most rounds.

Where such farms alone pass the cap, the others [shed their own solar](small-export-caps.md), and [batteries take up the rest](batteries-with-no-sun-stood-by.md).

**What stays open.** In that run no farm can curtail and every battery is full. It still shows 358%, and there is no fix. Ten farms each have 120 kW of sun and 10 of load under a cap of 300, so each must lose 80 kW, or 20 kWh in the quarter-hour. Lowmere sets only the batteries. A second reading tried each way round that:

- *Empty them first.* A battery may not discharge into the grid, and that would itself be export over the cap. Full power for the two minutes before would free about 3 kWh. Over a night, the load frees 140 kWh, which is under two hours of such sun.
- *Waste power by cycling.* With half charging and half discharging at 100 kW, losses are 5 kW a farm.
- *Refuse the cap, or the farms.* The export is the same, and nothing would warn of it.

The first round raises `export_cap_unheld`, and the readings raise `over_cap`.

**Test.** `test_a_farm_that_has_not_shown_that_it_curtails_counts_at_its_connection_and_is_named` and the next in `tests/limits/test_export_shares.py`; `test_a_farm_declares_that_it_curtails_only_while_its_inverter_obeys` in `tests/farm/test_solar_limit.py`.

**Cost.** A farm with no panels takes its `export_kw` from the others' shares, until that is listed as 0.
