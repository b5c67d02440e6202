# Charging that began after the last signal was kept when that lapsed

Date: 2027-01-06. Area: live-loop.

**How it showed.** Found by its author while attacking [another fix](the-part-of-firm-that-fits.md). Other load had a feeder at 90% of its cap, and batteries were idle.
The signal was lost, and they started within the 25 s that the last one still had to live. After the lapse they kept their whole firm allowance: 146% of the cap in a model (SIG-4).

**Cause.** The hold was the charging in the last sample under the signal. No reading had shown that charging, so no level had allowed for it.

**Fix.** The hold falls with the charging at once, but rises only to the least of a whole 30 s, which is longer than a signal lives (`note_signal` in `control/step.py`).
Until the signal lapses they still charge by it, which is the limit on [batteries that all start at once](../../../docs/known-issues.md#charging-and-the-live-loop).

**Cost.** A farm's hold is the least that it charged in the last 30 to 60 s, so a dip just before a lapse lowers it. No format changed.

**Test.** `test_charging_that_began_after_the_last_signal_ends_with_it` in `tests/live_loop/test_lost_at_rest.py`.
