# A full store could not move its history out

Date: 2027-01-10. Area: store. Test: `tests/store/test_quota.py`, `tests/store/test_batching.py`.

**How it showed.** An independent check read the code against etcd's maintenance guide. In the test, a store that history had filled to 93% of its quota never took a write again.

**Cause.** Moving history out writes a key, which etcd refuses under its alarm. The alarm was cleared only below 90% of the quota. A deletion, which etcd would take, could also share a request with a put.

**Fix.** The alarm is cleared whenever the database fits its quota. Above 90%, replicas sweep every 10 s, and not hourly. Deletions share no request with puts.

**Cost.** A store that stays nearly full goes in and out of the alarm, and is swept often.

**Left.** If live data alone is over the quota, the operator must raise that, as the alarm says. Deleting the keys before their index is written would get round it, but readers would see a hole, and a crash would leave it.
