# An hourly history was taken for a stuck meter

Date: 2027-01-06. Area: inputs. Test: `tests/farm/test_import.py`.

**How it showed.** An independent check imported hourly rows at 20 farms, as the guide allows. On their first night a fifth of them drew more than usual, which a round had seen. The design event then took the feeder to 110% of its cap (RND-10).

**Cause.** An hourly row becomes four equal quarter-hours, and four equal readings are a stuck meter. That is excused only while a time of day has no sound reading.
So tonight's reading replaced those of all the earlier days, and nothing was left to show that it had risen.

**Fix.** The logbook gives out such imported quarter-hours 2 mW apart, if they make up one to three whole hours. It does so as they are read, so earlier imports are mended too.
Calling only five equal readings stuck was the other way. It would also have believed a live meter that sticks for an hour.

**Cost.** An imported meter that was stuck for exactly one, two or three hours is believed, [if a reading beside that run repeats too](a-stuck-meter-that-passed-for-hourly-rows.md). Four equal hourly rows still count as stuck, as four of any step did.
A simulator's fleet has no logbook, so one that was made by repeating hourly values still seems stuck.

**Test.** `test_imported_hours_are_not_taken_for_a_stuck_meter` in `tests/farm/test_import.py`. In a rerun of the case on real processes, the feeder drew 85% of its cap.
