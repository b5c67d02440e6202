# A branch's meter sent raw readings once its branch had no sum

Date: 2027-01-10. Area: live-loop. Test: `tests/meter/test_link.py`.

**Found by** an independent check of the clients. A metered branch of eight lost a farm, under two meters at the head. Its meter then sent the owner a reading every second, of seven farms or even of one.

**Cause.** With no summed branch the head's meters steer, and the worker asked every meter of the feeder for readings.

**Fix.** It asks only the meters that are enrolled at the head. This costs nothing, since the owner dropped the others' readings. The meter itself still does as it is asked.
