# A farm that restarted in a check gave a second, different draw

Date: 2027-01-06. Area: cap-check. Test: `tests/farm/test_late_import.py`.

**How it showed.** An independent check of the store and the rounds lost a farm's draw on the line, lowered its connection, and killed it. It was back before the check closed,
and `farm status --sent` listed two different draws for one attempt (RND-6). No mask was used twice, and an honest owner takes only one.

**Cause.** A farm saved which check it had answered, but not with what. After a restart it made the draw again, from its listing and history as they then were.

**Fix.** It saves the draw's digest too, and stays silent in that attempt if the new draw is another. In a rerun on real processes the restarted farm was left out of that sum, and in the control it was not.

**Cost.** A reading that the restart lost is enough to change it. If its first draw was lost, such a farm is reserved for as absent in that attempt. The saved state gains a field at the end, which older programs skip.

**Test.** `test_a_restart_in_a_check_brings_the_same_draw_or_none` in `tests/farm/test_late_import.py`.
