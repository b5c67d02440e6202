# A fast clock lengthened every MQTT command

Date: 2027-01-09. Area: clocks. Test: `tests/farm/test_check.py`.

**How it showed.** A gateway that obeyed `expires_s` alone ran on after the farm's computer had died. Found by an independent check of the farm and
its drivers.

**Cause.** The farm's clock may be two minutes ahead, and the manual allowed either limit alone.

**Fix.** A gateway must obey the earlier of the two, and `farm check` runs the driver with a clock two minutes ahead. Taking the known error off
`expires_s` was not chosen: a gateway on the same clock would find every command expired.

**Test.** `tests/farm/test_check.py`.

**Cost.** A gateway that ignores `hold_s` must be changed.
