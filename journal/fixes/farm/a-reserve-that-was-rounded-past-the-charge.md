# A reserve that was rounded past the charge

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_check_sound.py`.

**Problem.** An independent check of the journal found it there. With no room in the connection, `farm check` set the reserve to the charge. A driver that rounded it up had the inverter refill at full power for 15 s.

**Cause.** The check waited that long for the inverter to report the value that it had asked for.

**Fix.** A report above the charge, or any charging, puts the reserve back at the backup at once.

**Cost.** Where the report is late, the refill lasts until the next sample, a second later.
