# A feeder that was added after a restore held up every replacement of a replica

Date: 2027-01-06. Area: store. Test: `tests/coordinator/test_feeder_without_farms.py`.

**How it showed.** An independent check of the operator's tools restored a backup, and some minutes later added a feeder. That feeder ran no round, and `status` was clear.
When a replica then died, `replicas replace` was refused every time, "until the next round" of a feeder whose farms were weeks away (REP-1).

**Cause.** A feeder with no rounds counted from the last restore, however old. Its first round then seemed to follow an outage, so it [waited for its farms' clocks](../clocks/a-feeder-without-farms.md).
And a replacement [waits for every feeder's first round after a restore](a-replacement-too-soon-after-a-recovery.md).

**Fix.** A feeder of which the store holds no round opens its first at once, as it does in a cluster that was never restored. In a rerun on real processes its rounds ran, and the replacement was taken.

An older feeder with no farms is still held after a real outage. If that comes between a restore and its first round, the refusal now names `lowmere confirm-clock`, which ends it.

**Cost.** A backup from before a feeder's first round gives that feeder no guard against wrong clocks for one round, as at its founding.

**Test.** `test_a_feeder_that_is_added_long_after_a_restore_is_not_held` in `tests/coordinator/test_feeder_without_farms.py`.
