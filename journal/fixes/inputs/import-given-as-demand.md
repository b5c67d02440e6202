# A column of import that was given as demand counted the sun twice

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_import_gaps.py`.

**How it showed.** Found by an independent check of the import. `--demand-column "Grid import kWh" --solar-column "Solar kWh"` stored a net draw of -26 kW for a true 0.

**Cause.** With no options such a file was refused, but a chosen column was believed whatever its name said.

**Fix.** The file is refused with its cause, unless the user insists.

**Test.** The last test of `tests/farm/test_import_gaps.py`.
