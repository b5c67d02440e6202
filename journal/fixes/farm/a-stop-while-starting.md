# A stop while the controller was starting let the backup be spent

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** Suspected by an independent check, and reproduced by the test: a controller crashed while it discharged behind a slow gauge, and was then stopped as it started. The next start went below the backup (P8).

**Cause.** It read its logbook before `gauge.json`. A stop during that wait saved the count of a new gauge, which says that nothing has been discharged, over the mark that [the count was lost](a-restart-that-paused-the-discharge.md).

**Fix.** The file is read before the first wait. Its writes now keep their order too.

**Cost.** None.

**Test.** `test_a_stop_while_it_starts…` in `tests/farm/test_doubts.py`.
