# A thief's check state and version outlasted the confirmation

Date: 2027-01-05. Area: keys. Test: `tests/protocol/test_replica_list.py`.

**How it showed.** A thief stored a peak of -20,000 kW for a farm that was away. Six versions after `replicas confirm`, nine farms drew 540 kW
under a cap of 400, with no alarm. Its learned parameters stayed too.
Found by an independent review of 2ad6c1b.

**Cause.** Each round took the head's state whatever the replica list said, and a farm's stored peaks are replaced only by its own report.
A farm's hold ended with any outcome after the confirmation, though a refused round carries the version before it.

**Fix.** A round takes no state from a head that is older than the list's `charge_from_s`. It starts empty, and reserves as after a restore, since
absent farms may hold any limits. That holds for every round of the hold and the first after it, so it doesn't matter when an owner hears of the confirmation.
A farm's hold now lasts until it has a *version* from after the confirmation, and meanwhile it plans with neutral parameters.
[The confirmation](what-a-confirmation-clears.md) makes that version start from version 0.

**Test.** `tests/protocol/test_replica_list.py`, the last two.

**Cost.** After a theft the check forgets what it had learned, as if the feeder were new: absent farms count as never having reported, and load that only the
meters had shown is unknown until they show it again. While rounds are refused, the hold goes on. The saving was not measured.
