# Schedules of caps overflowed a farm's saved state

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_large_states.py`.

**Found by** an independent check of the clients. Under three schedules of 288 rows a farm could save nothing, so it answered no check. Under two, a further confirmed cap was lost at a restart.

**Cause.** A schedule is sent as a week of spans, about 57 KB, the state holds two outlooks, and a slot holds 128 KiB.

**Fix.** A larger state goes into a file beside the slots, and the slot holds its digest. More slots were rejected: 0.7.0 would read an older slot as the newest after a rollback. Compression only moves the limit. Such a save costs two more syncs. Sending the schedule itself would be smaller, but needs a new wire.
