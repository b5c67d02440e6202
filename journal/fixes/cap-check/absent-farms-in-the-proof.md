# The proof cleared load that absent farms drew

Date: 2027-01-09. Area: cap-check. Test: `tests/live_loop/test_checking_meters.py`.

**How it showed.** Found by an independent check of the proof, on the real programs. Four of twelve controllers stopped, and those farms drew nearly their connections. The true mean was 975 of 900 kW, and the row said `no`.

**Cause.** The most was the draw and the reserves. Those count absent farms at their declared peaks, which is a guess.

**Fix.** The most counts every absent farm at its connection. The loop still steers by the reserves, and so does a new owner.

**Test.** `test_no_quarter_hour_is_cleared_that_absent_farms_could_have_breached` in `tests/live_loop/test_checking_meters.py`.

**Cost.** With no meters and two or more farms absent, a quarter-hour in which batteries fill the feeder usually says `possibly`.
