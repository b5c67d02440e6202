# Curtailment overloaded a small branch, and passed a site's limit

Date: 2027-01-10. Area: export. Test: `tests/limits/test_needed_solar.py`, `tests/control/test_export.py`.

**How it showed.** An independent check of the caps put one farm's panels and two neighbours' pumps on a branch of three. The feeder's export cap curtailed the panels, and the branch imported 146 of 100 kW with no alarm. A farm that shed its sun for the feeder drew 77 kW under its own limit of 20.

**Cause.** Solar was spared only for import caps that the live loop measures, and only from its own leases. By the same mistake, a site's or a branch's cap on export yielded to no import cap at all.

**Fix.** Shedding stops at the farm's own limit. For the rest, each farm is told the least that its solar may be limited to, and an alarm is raised as soon as that is more than it may export. [The decision](../../decisions/solar-that-an-import-cap-needs.md) has the options.

**Cost.** Where that alarm is raised, a cap on export can be passed.

**Still open.** If a farm's computer fails, its inverter falls back to its export share, whatever the site's own limit on import.
