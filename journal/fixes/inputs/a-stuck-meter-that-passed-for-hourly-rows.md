# A stuck meter in an imported file passed for hourly rows

Date: 2027-01-06. Area: inputs. Test: `tests/farm/test_import.py`.

**How it showed.** An independent check read [the fix for hourly histories](an-hourly-history-that-seemed-stuck.md), and saw that a quarter-hourly file that was stuck for exactly 4, 8 or 12 rows was now believed.

**Cause.** The logbook doesn't keep a file's step, and the fix went by the length of a run of equal readings alone.

**Fix.** A run is excused only if a reading beside it repeats too, as every reading of an hourly or half-hourly file does. Whether it begins on the hour isn't asked, since some time zones' hours don't begin with UTC's.

**Cost.** None is known. A quarter-hourly file's stuck run of just that length is still believed if it lies beside another repeated reading.

**Test.** The quarter-hourly cases of `test_imported_hours_are_not_taken_for_a_stuck_meter` in `tests/farm/test_import.py`.
