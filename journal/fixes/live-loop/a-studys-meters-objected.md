# In studies, sound meters on a branch seldom freed its guard

Date: 2027-01-09. Area: live-loop. Test: `tests/sim/test_constraints.py`.

**How it showed.** Once `--draw` reached these studies, a test of branch meters failed on two draws of five. The branch stayed at 74% of its cap, and not 90%.

**Cause.** A study's meter answered by its reading after the batteries had stepped, and the sum is from before. So it objected to the very charging that it had freed, which ends vouching for a quarter-hour. A real meter answers by its last 10 s.

**Fix.** A study's meter answers by its last two readings.

**Test.** `test_sound_meters_on_a_branch_do_not_object_to_the_charging_that_they_have_freed` in `tests/sim/test_constraints.py`.
