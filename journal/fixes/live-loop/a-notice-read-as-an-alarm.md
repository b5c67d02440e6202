# An earlier release's notice was read as an alarm

Date: 2027-01-05. Area: live-loop.

**How it showed.** By reading the changes since 2ad6c1b. That release stored the notice `one_meter_trusted` in every round, and in the
live record, of a feeder with one meter. It was now read as of an unknown kind, which pages.
Found by an independent check.

**Cause.** The kind was removed with the setting that raised it, and an unknown kind is an alarm.

**Fix.** It is read as `second_meter_missing`, the notice that took its place, and keeps its text. **Cost.** None.

**Test.** `test_the_notice_about_a_lone_meter_that_an_earlier_version_stored_pages_nobody`, in `tests/test_alarms.py`.
