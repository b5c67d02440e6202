# A farm with an empty disk went by a share that it had given away

Date: 2027-01-06. Area: farm. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check lowered a farm's share from 90 kW to 10 and gave the rest to another. It then stopped the replica and emptied the first farm's `data`.
That farm went by 90 kW again: shares of 260 kW under a cap of 180 (ENR-1).

**Cause.** With no saved listing a farm went by `farm.toml`, since an emptied disk looked like that of a farm that had just joined.

**Fix.** `farm join` saves the listing. A disk with neither a listing nor an outcome is then known to be lost, and its farm has no share until an owner tells it one.
Its guess for the hours that it has not metered still goes by the share in `farm.toml`.

**Cost.** Until then its battery carries its whole load, down to the backup. So does that of a farm which joined under 0.3.0 and has never reached an owner. Other disks of that release are read as before.

**Test.** `test_a_farm_with_an_empty_disk_goes_by_no_share…` in `tests/enrolment/test_greeting.py`, and the first test of `tests/enrolment/test_joining.py`. In a rerun on real processes the shares were 170 kW of 180.

## Still open

A disk that is put back to before the change gives its old share too, until the farm reaches an owner. Found by the author of the fix. `test_a_farm_with_an_old_disk_goes_by_no_share…` is expected to fail.

Such a farm has the very bytes of one that only restarted, and nobody to ask, so both must go by the same share. Starting every farm at 0 was tried on the test rig. A farm with a share of 30 kW and 30 kWh stored spent that on
two hours of a load of 20 kW, and then drew all of a peak of 60 kW, where it now draws 30. That breaks FRM-1 after any restart in an outage, which is worse, so it was not kept.

## A share with an expiry was weighed, and not built

A lease would end it: each listing lasts a set time, and a lowered share goes to another farm only when the last lease has run out. The cost is the same whatever the time:

| lease | moving a share takes | a farm that is cut off for longer |
|---|---|---|
| none, as now | seconds, once the farm confirms | keeps to its share |
| a day | a day, always | has no share, so it empties its battery early and then passes its share, as in the trial above |
| a week | a week, always | the same, after a week |

So every move of a share would wait, or every long outage would break FRM-1, to cover a farm whose disk was put back while no owner can be reached. That farm has rebooted, so it charges nothing.
It only discharges less than its share asks, until it first connects: no battery adds to the draw. The fix is worse than the bug, and the test stays.
