# `apply` refused a folder with no `branches.csv`, or without some columns

Date: 2027-01-10. Area: inputs. Test: `tests/enrolment/test_apply.py`.

**Found by** an independent check of an engineer's work. The manual says that what is left out stays.

**Cause.** Rows were checked before the stored rosters were merged in.

**Fix.** The stored rosters are read first, and stand in for the file and for any required column. A new row that lacks one is refused by its number.
