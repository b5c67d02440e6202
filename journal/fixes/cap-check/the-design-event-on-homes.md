# The design event breached on homes

Date: 2027-01-05. Area: cap-check.

**How it showed.** On 30 measured homes, a shock inside the design event gave 7 breaches, up to 110%. One was before the shock, on ordinary load.
Found by an independent review of 2ad6c1b.

**Cause.** The event and the spread added in quadrature, so a large event left almost nothing for the spread. And the event was laid on the week's mean, so a cold day had used it up.

**Fix.** The spread is on top of the event, and is raised by it. The event is laid on the week's worst day, or on today. That feeder now has no breach.

**Tests.** `test_the_spread_is_on_top_of_the_design_event` in `tests/limits/test_mechanisms.py`, and the coldest night in `tests/limits/test_known_loads.py`.
[The cost, and what is left](what-is-known-adds-in-full.md).
