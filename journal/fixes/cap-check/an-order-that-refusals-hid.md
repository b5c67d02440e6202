# Refused rounds hid an order to hold to shares

Date: 2027-01-09. Area: cap-check. Test: `tests/page/test_standing.py`.

**How it showed.** Once in CI. With 110 feeders on a busy machine, three rounds had been refused before the page loaded.

**Cause.** A feeder has one line in the list, and "3 rounds refused" came before "Held to shares".

**Fix.** The line says both.

**Test.** `test_an_order_to_hold_to_shares_still_shows_after_three_refused_rounds` in `tests/page/test_standing.py`.

The test of 110 feeders now has hourly rounds. With rounds of 10 s on overloaded cores, other feeders were overdue for two minutes, and rightly came first.

**Cost.** None.
