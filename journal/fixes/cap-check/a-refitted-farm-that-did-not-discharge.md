# A farm that could not charge under an outcome did not discharge either

Date: 2027-01-06. Area: cap-check. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check of [an earlier fix](../farm/an-outcome-that-did-not-know-the-farm.md) saw it by reading, and a test confirmed it. Under a deep cap, a farm with an empty disk
and a new owner left its battery idle until the next outcome. So had any farm whose listing had just changed.

**Cause.** Such a farm set aside all of the outcome's limits, though only the allowances depend on its battery.

**Fix.** It closes the allowances, and keeps the rest.

**Test.** `test_a_farm_that_may_not_charge_under_an_outcome…` in `tests/enrolment/test_greeting.py`.

**Cost.** None.
