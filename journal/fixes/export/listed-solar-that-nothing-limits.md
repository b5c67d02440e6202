# Solar that was listed with no limit raised no alarm beforehand

Date: 2027-01-10. Area: export. Test: `tests/sim/test_small_export_caps.py`.

**How it showed.** While turning the tests of export that nothing can limit into tests of that stated limit, which promises an alarm beforehand. With 24 farms listed as not curtailing, export reached 13 times its cap, and the first round had no alarm.

**Cause.** `export_cap_unheld` needed at least one farm that was listed as curtailing and did not. The roster's own refusal applies only if every export connection is stated.

**Fix.** Sites that are listed with no limit, or are not installed, raise it by themselves once their export connections pass the cap. Those that declare no sun don't count.

The other two cases of that limit did have their alarm from the first round: `branch_needs_solar` and `feeder_needs_solar`.
