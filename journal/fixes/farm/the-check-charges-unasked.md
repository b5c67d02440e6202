# `farm check` charged with no grant

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_check.py`.

**How it showed.** It charged at a quarter of the battery's power for a minute or two, which no round had allowed. Known from the project's own
documents, and listed by an independent review.

**Cause.** The controller is stopped during a check.

**Fix.** The check discharges first, and charges only what it has given in the same quarter-hour, or spare solar. It waits for the next quarter-hour if
both don't fit. So wherever it is interrupted, it has added nothing to a mean that a cap or an allowance bounds. A battery that is all backup can't
discharge. It is charged only if the farm has never been live, or gave its last draw in shadow mode, since rounds then count its full power.

| not chosen | why |
|---|---|
| Giving the charge back afterwards, the first fix | A check that failed, or spanned two quarter-hours, still added to the mean |
| Requiring a round in shadow mode of every farm | Each check of a live farm would take hours |

**Test.** `test_at_no_moment_has_it_added_to_a_quarter_hours_draw` in `tests/farm/test_check.py`, on 40 seeds.

**Cost.** The check takes longer, and under a light load it charges at a lower power. With a reversed setpoint its first discharge is a charge of some seconds, which is how that is found.
An inverter that charges up to a raised reserve by itself was 0.16 kWh ahead for a time, in one run; the check then gives that back.
