# An update is late only once the seal is stored

Date: 2027-01-05. Area: tests. Test: `tests/protocol/test_late_updates.py`.

**How it showed.** At 900 farms on five replicas, two farms got `Rejected(late)`, and seconds later a receipt for the same update from the next owner. Both were merged, and `lowmere verify` passed the run.
Found by an independent review of 2ad6c1b.

**Cause.** The owner said `late` by its clock, before `Sealed` was stored. The next owner found no seal, and opened the set again. `verify` let a receipt outweigh a rejection.

**Fix.** Store first, as elsewhere. The owner holds a farm's last such update, and rejects it once the seal is stored. The same goes for a second, different update while the first is unstored,
and `Open` says that the set is closed only after the seal. `verify` and the schedules now require that an update which was called late has no receipt and is not counted.

**Tests.** `tests/protocol/test_late_updates.py`, and `test_an_update_that_was_called_late_and_then_counted_is_caught` in `tests/verify/test_records.py`.

**Cost.** A late farm's rejection waits for one write, and a `duplicate` may wait for the seal.
