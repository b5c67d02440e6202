# Swapped price columns loaded when the market was negative

Date: 2027-01-09. Area: inputs. Test: `tests/tariffs/test_entsoe.py`.

**How it showed.** An independent check of the connectors loaded a swapped file with 12 negative hours.

**Cause.** Rows with a negative import price were left out of the suspects, but not out of the total.

**Fix.** They are left out of both.

**Test.** `test_swapped_columns_are_found_however_many_of_the_markets_prices_are_negative` in `tests/tariffs/test_entsoe.py`.
