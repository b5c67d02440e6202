# A forced restore kept a cap that the backup had cancelled

Date: 2027-01-09. Area: store. Test: `tests/store/test_restored_prices.py`.

**How it showed.** Found by an independent check of the operator's tools. Monday's backup was restored, a login was added, and then Tuesday's was restored with `--force`. A cap and a tariff that Tuesday's had deleted stayed in force.

**Cause.** Once the store had any change of its own, all that it held and the backup lacked was taken to be later.

**Fix.** It is later only if one of the store's own changes could have made it: that very cap, or a change to that tariff. The audit log's entries now name their tariff in `target`, and their caps in `cap_ids`.
At first caps were told by their size, so a cancelled one stayed beside a later one of that size, and an OpenADR event's beside any. Telling them by their times could lift a true cap after a wrong clock.

**Test.** Those of a forced restore in `tests/store/test_restored_prices.py`.

**Cost.** None. An entry that names no tariff, from an earlier release or a file of several, still keeps them all. One that names no cap still goes by the size.
