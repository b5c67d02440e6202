# A saving stayed booked at prices that were unloaded

**How it showed.** 1.00 was loaded by mistake over a repeating 0.25, and unloaded. The statement kept 0.355 for a true 0.102. Found by an independent check of the farm.

**Cause.** [A correction](a-corrected-price-and-the-statement.md) was only ever a loaded price, since new repeating rates must not rewrite the past.

**Fix.** The logbook notes which savings had a loaded price. If that price goes, the saving follows the repeating one, once.

**Test.** `test_a_saving_follows_the_unloading_of_its_price_but_not_later_rates` in `tests/farm/test_records.py`.

**Cost.** One small table. The note is made at the logbook's next write, so a price that is unloaded before any write has seen it stays in that one quarter-hour.
