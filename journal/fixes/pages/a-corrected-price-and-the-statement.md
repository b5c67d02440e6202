# A corrected price never reached the statement

Date: 2027-01-09. Area: pages. Test: `tests/farm/test_records.py`.

**How it showed.** A farm discharged at a loaded price of 0.50, which the operator then corrected to 0.25. Its statement kept a saving of 0.59, for a true 0.28. Found by an independent check of the farm.

**Cause.** Only [a guessed price](../inputs/a-saving-at-guessed-prices.md) was ever settled.

**Fix.** The logbook keeps the energy behind every recent saving, with its tariff. A saving follows that tariff's loaded or fetched prices.
Settling by any new price was not built, since a move to another tariff, or new repeating rates, would have rewritten the past.

**Test.** `test_a_saving_follows_a_correction_of_its_own_tariffs_price` in `tests/farm/test_records.py`.

**Cost.** One small table. A correction reaches only as far back as the prices that a farm is sent.
