# Months that a spreadsheet made into a date capped the wrong season

Date: 2027-01-10. Area: inputs. Test: `tests/timed_caps/test_schedules.py`.

**Found by** an independent check of an engineer's work. `4-9`, saved as `9-Apr`, loaded as September to April, and the reply named no months.

**Cause.** Numbers were turned into names before the range was read, so the two could be mixed.

**Fix.** A cell with a number may have no name, slash or inner point. The reply lists each row of a schedule as it was understood.
