# A market's placeholder zeros were stored for good

Date: 2027-01-09. Area: inputs. Test: `tests/tariffs/test_entsoe.py`.

**How it showed.** An independent check of others' bug reports had the market give zeros for tomorrow, and then the real prices. 24 hours stayed wrong.

**Cause.** Fetched prices skipped the checks of loaded ones, and were asked for only while missing.

**Fix.** Runs of zeros are left out by the rule that `tariff load` uses, and prices in euros must pass its check of the unit. Each replica also asks hourly. Spikes pass, since nobody is there to insist and the market states its unit.

**Test.** `test_zeros_for_a_day_that_is_not_out_are_left_out_and_corrections_are_fetched` in `tests/tariffs/test_entsoe.py`.

**Cost.** 24 requests a day from each replica. Over 12 hours at a true price of exactly 0 must be loaded by hand.
