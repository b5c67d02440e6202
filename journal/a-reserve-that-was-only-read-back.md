# The backup rests on a gauge where the inverter has no reserve

**How it showed.** A false charge figure can spend the backup, and a count that is too low idles a sound battery. Known from the project's own
documents, and listed by an independent review.

**Cause.** A dead figure and a sound one give the same first sample. A reserve was also believed from its register alone.

**Fix, in part.** `farm check` raises a settable reserve above the charge, and must see the battery refuse to discharge. The count stays for the rest.
Deleting it means refusing every farm with a backup and no settable reserve: SMA, and any driver written from the manual's example. So both faults are
still open there.

**Test.** `tests/farm/test_check.py`. Both open cases are in `tests/farm/test_gauge.py`.

**Cost.** Two more writes of the reserve for each check.
