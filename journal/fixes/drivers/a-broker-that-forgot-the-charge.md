# A broker's restart idled the battery

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_mqtt.py`.

**How it showed.** The charge was sent only on change. After the broker restarted, the battery stayed idle for good. Found by an independent check of
the farm and its drivers.

**Cause.** The driver forgot every figure with its connection, and an idle battery's charge does not change.

**Fix.** The last charge outlasts a connection, unless it has a `stale_s`. The reserve does not, so the margin is kept.

**Test.** `tests/drivers/test_mqtt.py`.

**Cost.** A change while the broker was away is seen only at the next one.
