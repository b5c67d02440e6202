# A meter that had been disproved was still filed

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_cross_check.py`.

**How it showed.** With its fault showing, the logbook got -20 kW for a true 20. Found by an independent check of the fixes at the farm, before any
release.

**Cause.** Only a false battery figure was blanked.

**Fix.** Nothing is filed while the cross-check names the meter. It still steers the trial steps, at a tenth of the power.

**Test.** `tests/farm/test_cross_check.py`.

**Cost.** A false verdict loses readings until the next step is followed, for at most 20 minutes.
