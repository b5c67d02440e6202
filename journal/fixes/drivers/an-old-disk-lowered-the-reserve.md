# A farm on an old disk lowered its inverter's reserve

Date: 2027-01-09. Area: drivers. Test: `tests/farm/test_backup.py`.

**How it showed.** The co-op raised a backup from 100 to 200 kWh. The farm came back on an earlier disk with no link, wrote 100 to the inverter, and discharged. Found by an independent check of the farm.

**Cause.** The reserve followed the listing on disk, which no owner had confirmed.

**Fix.** Until an owner has confirmed the listing, the controller first reads the reserve, and keeps one that is higher. The inverter is the only witness that no disk can roll back.

**Test.** `test_a_higher_reserve_outlasts_an_old_disk_until_an_owner_confirms_the_listing` in `tests/farm/test_backup.py`.

**Cost.** One more read a minute until then. A driver from another package needs the new optional `read_reserve` to gain this.
