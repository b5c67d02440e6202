# `farm check` passed what it had not tried

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_check.py`.

**How it showed.** It passed a reversed solar sign, a wrong solar unit, a wrong grid unit with no battery, and a wrong discharge unit near the backup.
Found by an independent check of the farm and its drivers.

**Cause.** The solar figure was never judged, and a skipped step counted as passed.

**Fix.** Negative or impossible solar fails. A faint figure that no step can test needs its display's, by `--grid-kw` or `--solar-kw`. A discharge
that can't be tried gives `NOT CHECKED`. A reversed solar sign that a check after dark missed counts as a silent inverter once live.

That left a scale that is too small, after dark or from a script. Refusing such checks was not chosen: the sound benches of the independent check, and
any farm whose inverter reads 0 for panels that it lacks, could then not go live. So the pass lists the scales that it did not try, and the farm does not
rely on them. A figure of 0 is right in any scale. After two hours of others, the farm counts as one whose panels nobody has stated, unless its driver
offers only W or kW, and a reading has ruled out the wrong one. A reading is first relied on a day later, so those two hours hide nothing.

**Test.** `tests/farm/test_check.py` and `test_untried.py`.

**Cost.** More checks end with `NOT CHECKED`. A script that checks a profile of one's own must give `--solar-kw`, or the farm stops charging.
