# With default settings, three replicas that were all rolled back answered from the old state

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_outside_copy.py`.

**How it showed.** It was on the project's own record, and an independent review listed it as a bug. Every replica's folder was put back from a copy. A removed login worked again, and later changes were gone.

**Cause.** Only a lone replica kept a copy of the store by default, and a quorum of old disks looks sound.

**Fix.** Every replica keeps a copy. With no `outside_copy` it is in the user's state folder, which the systemd unit now provides. Nobody asked for that copy, so among several
replicas it never fails a change or a start: a change waits up to 5 s for most copies, and a lost file is written again. A record that a thief has spoilt fails the copy, and no longer ends the API that writes it.

| option | verdict |
|---|---|
| Refuse to start without `outside_copy` | Whole, but it stops every released co-op of three until it has a network share |
| Farms, or the operator's folder, witness the newest change | They hold no data to put back, and a removed login that asks first gets in |

**Test.** "three with no settings" in `tests/deployment/test_outside_copy.py`, which was expected to fail. The seeded property in `tests/store/test_catching_up.py` now has `init`'s settings for three replicas too.

**Cost.** Every replica rewrites a whole backup after each change and round. A replica's workers start only once there is a quorum and it has read the store.
I timed six changes on three replicas and four busy cores, with random bytes standing in for a month's history:

| co-op | copy | a change, without and with it | the API's memory |
|---|---|---|---|
| 900 farms on one feeder | 10 MB | 0.03 s; 0.25 to 0.45 s | 143 MB; 231 MB |
| 110 feeders of nine | 116 MB | 0.02 s; 4.6 to 5.4 s, which is the limit of the wait | 144 MB; 416 MB |

The change is in force meanwhile. At the second size it is often confirmed before the copies hold it.

**Left.** If every *machine* is rolled back whole, the state folders go too. No record of the later changes is then left on any replica, so only `outside_copy` can help. That test is expected to fail.
