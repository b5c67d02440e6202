# A grant that outlived its receiver

Date: 2027-01-08. Area: live-loop. Test: `tests/live_loop/test_signal.py`.

**The problem.** An independent check replaced a replica while signals had stopped. Six farms then sent commands at their awards that would last until 38.7 s after their last signal. SIG-1 promises 30.

A new replica list gives a farm a new receiver, which holds no signal. A command took its deadline from the receiver, so it had none. But the grant is in the control step's state, and lived on, even if a revoked replica had given it.

**The fix.** The deadline now comes from the grant itself, so the two can't part. A list that may revoke a replica also ends the release of the award at once. Any cut stands until it lapses.
Copying the last signal to the new receiver would have mended this case too, but left two records of one lease.

`commands_end_s` went from the receiver. `live_loop/test_signal.py` now asserts the signal's date in its place, and `protocol/test_replica_list.py` the command's deadline.
