# `farm check` charges with no grant

**How it showed.** It charged at a quarter of the battery's power for a minute or two, which no round had allowed. Known from the project's own
documents, and listed by an independent review.

**Cause.** The controller is stopped during a check.

**Fix, in part.** The check now discharges what it has charged, so it adds nothing to the quarter-hour's mean. It still charges with no grant, within
the farm's share unless `--kw` is given, and a check that spans two quarter-hours can add to the first. Requiring `shadow = true` was not chosen: the
setting does not show that a round has kept room.

**Test.** `tests/farm/test_check.py`.

**Cost.** The check takes longer.
