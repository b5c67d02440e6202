# A listing took from the backup

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_staying_full.py`.

**How it showed.** A battery that was listed as 40 kWh cut a backup of 100 to 40, in the inverter too. Found by an independent check of the farm and
its drivers.

**Cause.** `stricter_of` cut the backup to the listed battery.

**Fix.** If the listed battery can't hold the installed backup, the installed size stands. The listed power still binds.

**Test.** `tests/farm/test_staying_full.py`.

**Cost.** None known.
