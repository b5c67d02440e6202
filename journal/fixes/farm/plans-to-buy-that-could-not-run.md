# A battery that may store only solar planned and bid to buy

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_own_programme.py`.

**Found by** reading the fix that keeps an inverter's switch for charging from the grid off. Such a battery spent its charge as if cheap hours would refill it, and bid for room that it could not use.

**Cause.** Only the control step's bounds knew of the switch.

**Fix.** Its plan's limit on import is 0, and its bids are no more than the week's most sun at that time.

**Cost.** None known. The study fleets have no such battery, so the gain was not measured.
