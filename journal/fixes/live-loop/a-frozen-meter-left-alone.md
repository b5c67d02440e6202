# A frozen meter was believed once it was left alone

Date: 2027-01-05. Area: live-loop. Test: `tests/live_loop/test_bad_meters.py`.

**How it showed.** In an independent check of [the fix for a meter that jumps about](a-meter-that-jumps-about.md). One meter was frozen at 70% of the cap, and
known to be. The sound one held charging under firm, and then fell silent. The frozen one's alarm ended, and the level rose to 1: 105 to 115% of the cap (SIG-4).
Before that fix the signal was withdrawn, so farms [kept to what it had withheld](a-lapsed-signal.md).

**Cause.** Any meter stopped being frozen once no other was left.

**Fix.** It does so only if it reads no less than the others last did. Going by it then releases no more than going by them had.

**Test.** `test_a_meter_that_is_frozen_low_releases_nothing_when_the_sound_one_falls_silent`, in `tests/live_loop/test_bad_meters.py`.

**Cost.** If a faulty meter makes a sound one seem frozen, and stops on a higher reading, there is no signal until the draw moves.
