# The logbook held sun that never shone

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_records.py`.

**How it showed.** With its solar inverter off, a farm that used 20 kW filed 80 kW of demand and 60 of sun. Found by an independent check of the farm
and its drivers.

**Cause.** The week's most sun stands in for a missing figure, for the cap check's sake. The same sample was filed, and fed the next week's guess.

**Fix.** Rows hold what was measured. The assumption is kept apart, and added for the check. It is cut to the sun that was really seen in the week
before, unless the inverter has shown none for a day.

**Test.** `tests/farm/test_records.py`.

**Cost.** None known.
