# A saving stayed booked at prices that were unloaded

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_records.py`.

**How it showed.** 1.00 was loaded by mistake over a repeating 0.25, and unloaded. The statement kept 0.355 for a true 0.102. Found by an independent check of the farm.

**Cause.** [A correction](../pages/a-corrected-price-and-the-statement.md) was only ever a loaded price, since new repeating rates must not rewrite the past.

**Fix.** The logbook notes the repeating price that a loaded one overrode. If the loaded one goes, the saving returns to that.
A first version took the rates of the moment of unloading. A co-op that moved from loaded prices to rates at noon then had its morning repriced.

**Test.** `test_an_unloaded_price_gives_way_to_the_rate_that_it_overrode_and_no_later_one` in `tests/farm/test_records.py`.

**Cost.** One small table. The note is made at the logbook's next write, so a price that is unloaded before any write has seen it stays in that one quarter-hour.
