# Prices for two dates a month apart were loaded on two other days

Date: 2027-01-09. Area: inputs. Test: `tests/deployment/test_tariff.py`.

**How it showed.** With `--allow-gaps`, rows for `02/05/2027` and `02/06/2027` were loaded for 5 and 6 February. Found by an independent check of the connectors.

**Cause.** Day was told from month by which order gave consecutive days, even when the operator had said that there are gaps.

**Fix.** With `--allow-gaps` that is no evidence, so such dates are refused.

**Test.** `test_dates_that_may_have_gaps_are_not_taken_for_consecutive_days` in `tests/deployment/test_tariff.py`.

**Cost.** With `--allow-gaps`, a file whose every date can be read two ways must have the year first.
