# The backup rested on a gauge where the inverter had no reserve

Date: 2027-01-09. Area: drivers. Test: `tests/farm/test_check.py`.

**How it showed.** A false charge figure could spend the backup, and a count that was too low idled a sound battery. Known from the project's own
documents, and listed by an independent review.

**Cause.** A dead figure and a sound one give the same first sample, so [no rule for the count](../fixes/farm/counting-the-charge.md) can be right for both. A reserve was also believed from its register alone.

**Fix.** `farm check` raises the reserve above the charge, and must see the battery refuse to discharge. If the driver can't set it, the installer is
asked to, and then to leave it at the backup. The pass records that level. A battery discharges only while the reserve that the inverter last reported,
or else that of the pass, covers its backup. While the inverter confirms its reserve, nothing is counted.

A first fix kept the count for drivers that can't set a reserve, so as not to bar them, and left both faults there. Asking the installer bars only an inverter that keeps none.

An independent check of this fix found these, which are mended:

| found | now |
|---|---|
| A reserve that was reset to 0% was taken for one that can't be read, and the backup was spent | The pass says whether the driver reads it |
| A backup that was added after the check rested on a register that nobody had tried | No discharge until a check has |
| The check set the reserve to `farm.toml`'s backup, under a higher one that was listed | It goes by the higher |
| A reserve that acts 5 s late, or that the inverter charges up to, failed | The check waits, and allows that charging. Taking it for proof passed an inverter that also discharged, so the discharge is still tried |

**Test.** `tests/farm/test_check.py`, `test_gauge.py` and `test_backup.py`.

**Cost.** Such a farm can't be checked from a script, and needs a new check if its backup is raised. So does any farm that gets its first backup. Nothing reads back a reserve that was set by hand,
so [the charge is still counted there](../fixes/farm/a-reserve-that-was-lowered-unseen.md).
