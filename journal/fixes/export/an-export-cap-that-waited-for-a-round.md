# A new export cap waited for the next round

Date: 2027-01-09. Area: export. Test: `tests/farm/test_solar_limit.py`.

**How it showed.** A reading of the documents found it, and an independent check ran it: 865 kW under a confirmed cap of 300.

**Cause.** A farm learned of the export cap only from an outcome.

**Fix.** The cap travels with the import caps, and each outcome says which cap it dealt from. A farm that has heard of a lower one has no share until the next outcome, and exports by its lease. From a minute after the order, export is 289 kW.

Scaling the old share would be wrong, since sites that can't curtail come off the cap first. The field is left out of the check's digest, so the last release's farms still answer.

**Test.** `test_a_share_is_given_up_at_once_under_an_export_cap_that_no_round_has_checked` in `tests/farm/test_solar_limit.py`.
