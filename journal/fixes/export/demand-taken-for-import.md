# A demand beside export was read as the import

Date: 2027-01-09. Area: export. Test: `tests/farm/test_import_unread.py`.

**How it showed.** Found by an independent check of the import. A file with `demand_kw` and `export_kw` had its highest export of 25.9 kW stored as 6.9, with no message.

**Cause.** Beside an export, a supplier's "consumption" is the import, and every other name was taken so too.

**Fix.** An import is next to nothing at the height of an export. A column that stays up there is refused, unless its name says import or the user insists. Otherwise a warning says how it was read.
Working out the sun from demand and export was not built, since the file lacks it whenever the farm imports.

**Test.** `test_all_that_the_farm_used_is_not_taken_for_its_import_beside_export` in `tests/farm/test_import_unread.py`.

**Cost.** An hourly row can hold both flows. On measured loads with a measured array, the first rule refused up to 36% of sound hourly files of homes whose export was small.
So a small export now only gets the warning. Up to 4% of those files are still refused, and none of quarter-hours, plants or dairies.
