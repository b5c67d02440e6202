# Absent farms lifted export over its cap for no need

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_export.py`.

**How it showed.** An independent check of the fixes to export stopped four controllers. Export rose to 294% of its cap, though the import cap had room for all four.

**Cause.** The guard and a margin were added to the absent farms, and leave was given until all of that fitted.

**Fix.** Those count for no more than the measured import, so they never cause export.

**Test.** `test_absent_farms_lift_no_cut_while_the_import_cap_has_room_for_all_of_them` in `tests/live_loop/test_export.py`.

**Cost.** Where absent farms alone may fill the import cap, curtailment leaves no room for a lying farm as well.
