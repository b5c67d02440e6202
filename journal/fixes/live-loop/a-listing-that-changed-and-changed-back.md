# A listing that changed, and changed back, while its farm was away

Date: 2027-01-06. Area: live-loop. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check of [an earlier fix](../farm/an-outcome-that-did-not-know-the-farm.md) delisted five stopped farms' batteries for a round, listed them again as they were, and started
the farms. They charged under that round's outcome: 1,411 kW of 1,400 (P3).

**Cause.** The farm's figures and the roster's agreed, so neither end saw that there had been a change.

**Fix.** The register keeps the time of each farm's last change of figures. The farm saves it with its listing, and a different one counts as a change.

**Test.** `test_so_does_one_that_was_taken_off…` in `tests/enrolment/test_greeting.py`, and `test_a_change_of_anything_but_the_share_is_dated` in `test_listing.py`.

**Cost.** A new last field in `Enrolment`, `SiteConfig`, `Hello` and the farm's saved state. Older data reads as never changed. A farm of an older release is sent its listing at every connection, once that has changed.
