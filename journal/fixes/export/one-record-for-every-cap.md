# A branch or the export could be overloaded in silence

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_what_is_said.py`.

**How it showed.** Found by an independent check of the caps, on the real programs. A branch ran at 150% with no alarm. With one meter silent, the proof had no export rows. The page was green beside an overloaded branch, and gave export as a part of the import cap.

**Cause.** Import, branches and export had three records. Only import's had a timer, and export was noted only when it was steered.

**Fix.** Each cap has one `ConstraintLog`, fed by every reading. Alarms, `status`, the page and the proof go through that list, and the server gives each verdict. The proof also lists caps that nothing measured.

**Test.** `test_the_same_overload_gets_the_same_alarms_and_verdicts_on_a_feeder_on_a_branch_and_as_export` in `tests/live_loop/test_what_is_said.py`, and `tests/page/test_standing.py`.

**Cost.** The owner's record has format 4, which release 0.5.0 can't read.
