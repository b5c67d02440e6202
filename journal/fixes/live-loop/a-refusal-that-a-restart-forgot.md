# A restart forgot that the farm had refused a check

Date: 2027-01-06. Area: live-loop. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check of farms and meters had farms refuse every check, for too little noise. They were idle, with the fault `check`. After a restart they charged 36 to 49 kW, with a clean status.
The others reserve for an absent farm, so there was no breach.

**Cause.** The refusal was only in memory.

**Fix.** It is saved, and the save of the next answer clears it. After a start the status says only that it refused one: an independent check found that the old reason,
shown again, asked an installer for the correction that had just been made.

**Test.** `test_a_restart_does_not_forget_a_refused_check` in `tests/farm/test_doubts.py`.

**Cost.** A new field in the farm's saved state. An older file has none, and is read as before.
