# `report` scored a run on other traces

Date: 2027-01-05. Area: tests. Test: `tests/report/test_commands.py`.

**How it showed.** With the fleet made again under another seed, 796 EUR and 89% of the optimum became 45 EUR and 5%, with no warning.
Found by an independent review of 2ad6c1b.

**Cause.** `run.json` named the fleet by its path alone.

**Fix.** It also has `fleet_sha256`, a digest of the rosters, caps, traces and prices. `report` and `verify` refuse another fleet, also one that
`--fleet` names.

**Test.** `test_a_run_is_not_scored_on_a_fleet_that_has_changed_since` in `tests/report/test_commands.py`.

**Cost.** `run.json` has one more key. An earlier run has none, so its fleet must be vouched for with `--fleet`.
