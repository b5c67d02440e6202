# `farm check` passed what it had not tried

**How it showed.** It passed a reversed solar sign, a wrong solar unit, a wrong grid unit with no battery, and a wrong discharge unit near the backup.
Found by an independent check of the farm and its drivers.

**Cause.** The solar figure was never judged, and a skipped step counted as passed.

**Fix.** Negative or impossible solar fails. A faint figure that no step can test needs its display's, by `--grid-kw` or `--solar-kw`. A discharge
that can't be tried gives `NOT CHECKED`. After dark, a solar figure of 0 still passes. A reversed sign then counts as a silent inverter once live; a
unit that is too small is not found.

**Test.** `tests/farm/test_check.py`.

**Cost.** More checks end with `NOT CHECKED`.
