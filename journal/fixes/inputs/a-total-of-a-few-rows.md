# A running total of a few rows was imported as demand

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_import_unread.py`.

**How it showed.** Six rows of a meter's register were stored as readings, with no message. Found by an independent check.

**Cause.** A total had to rise eight times, since real use can rise a few times in a row.

**Fix.** Nothing can tell the two apart, so the import no longer chooses in silence. A column of under nine values in kWh or Wh that rises twice, and hardly falls, is refused without `--insist`.
A single rise, which half of all sound pairs have, gets a warning. So does a column in kW, since no meter totals a power.

**Test.** `tests/farm/test_import_unread.py`.

**Cost.** A script that imports a few rows of energy at a time needs `--insist`.
