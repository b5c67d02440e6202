# With no meters, the payback under an export cap was still too long

Date: 2027-01-09. Area: live-loop. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of the fixes to export got 7.4 years where two studies' bills gave 2.5.

**Cause.** Idle batteries were taken to export up to the cap. With a live sum they get the cap less its reserve, or their shares.

**Fix.** The baseline goes by that.

**Test.** `test_storing_sun_that_the_live_sums_reserve_would_have_curtailed_costs_nothing` in `tests/report/test_every_cap.py`.
