# Victron's grid registers wrapped

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_modbus.py`.

**How it showed.** A draw of 220 kW was filed as 23. Found by an independent check that tried other projects' public bug reports.

**Cause.** They end at 98 kW, and only a comment said so.

**Fix.** Every profile refuses a farm whose share, connection or battery is beyond its registers. No source for Victron's 32-bit addresses could be
opened, so they were not guessed.

**Test.** `tests/drivers/test_modbus.py`.

**Cost.** A larger Victron farm needs its own copy of the profile.
