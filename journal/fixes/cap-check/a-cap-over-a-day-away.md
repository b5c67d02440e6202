# A cut-off farm ignored a cap that had been over a day away

Date: 2027-01-09. Area: cap-check. Test: `tests/protocol/test_restarts.py`.

**How it showed.** Found by an independent check of the farm. It heard of a cap 30 hours ahead, and was cut off. When the cap began, it kept to its whole share.

**Cause.** Caps beyond the coming day only shortened the fallback allowance's life. They came with no end, and scaled no share.

**Fix.** They carry their ends, and scale the share while they are in force.

**Test.** `test_a_cut_off_farm_keeps_to_a_cap_that_was_over_a_day_away` in `tests/protocol/test_restarts.py`.

**Cost.** Five bytes for each such cap.
