# Farms were assumed to curtail

**How it showed.** A reading of the documents found it, and an independent check ran it: with default drivers, export was 358% of the cap.

**Cause.** The roster's `curtails` is true by default, no driver curtails by default, and shadow mode sends no limit.

**Fix.** Each update says whether the farm is live, its driver delivered the last limit, and its solar has not stayed over a limit for a minute in the last day. Any other farm counts at its export connection, and is named. With two such farms in ten, export is 97% of the cap.

A silent farm keeps its last word, since its inverter falls back by itself. Counting every late farm at its connection would end most shares in most rounds.

Where such farms alone pass the cap, the others [shed their own solar](small-export-caps.md). If no farm can curtail and the batteries are full, that run still shows 358%, and there is no fix. A farm's export is its sun less its load less its charging. Lowmere sets only the last, which a full battery holds at zero. Refusing the cap or the farms would change none of the three. The first round raises `export_cap_unheld`, and the readings raise `over_cap`.

**Test.** `test_a_farm_that_has_not_shown_that_it_curtails_counts_at_its_connection_and_is_named` and the next in `tests/limits/test_export_shares.py`; `test_a_farm_declares_that_it_curtails_only_while_its_inverter_obeys` in `tests/farm/test_solar_limit.py`.

**Cost.** A farm with no panels takes its `export_kw` from the others' shares, until that is listed as 0.
