# A fleet could put HTML in its report

Date: 2027-01-05. Area: pages. Test: `tests/report/test_commands.py`.

**How it showed.** A `currency` of `<script>` in a shared fleet's tariff reached `report.html` as it was.
Found by an independent review of 2ad6c1b.

**Cause.** The headline cards were not escaped. Nor was the wear in a metered run's section, which an independent check found after the first fix.

**Fix.** Both are, and the test's fleet has a metered feeder and one with no meter.

**Test.** `test_a_fleets_currency_puts_no_html_in_the_page` in `tests/report/test_commands.py`.

**Cost.** None.
