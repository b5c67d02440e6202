# `to-share` was starved by other orders

Date: 2027-01-05. Area: keys. Test: `tests/hostile/test_late_requests.py`.

**How it showed.** On three replicas, under a stream of `pause` from two programs, `to-share` failed 2 times of 3.
Found by an independent check.

**Cause.** A command is refused if [a key that it rests on is newer than it](../store/a-late-request-undoes-nothing.md), and must ask again.
All of a feeder's orders are one key. A command's turn lasts a round trip longer than a program's, so it always lost.

**Fix.** However late it is, `to-share` can undo only a `resume`: it keeps every other order. So `resume` also writes an empty key,
`resumed/F`, and `to-share` is refused only if that key, or a restore, is newer than it. When another order comes first, the replica
reads the orders again, as it does for programs. Under the same stream `to-share` was made 20 times of 20, within 0.7 s; and
beside twelve such programs 20 times of 20, within 4.4 s.

**Test.** `tests/hostile/test_late_requests.py`, which also holds a `to-share` up before each of its transactions while a `resume` is confirmed.

**Cost.** One read more, and a key for each feeder; stores and backups that lack it are read as before. A transaction has room for 1,024 keys,
so one `to-share` or `resume` covers about 500 feeders, where it covered 1,000. The largest co-op measured has 110. A replica that has yet
to be upgraded writes no such key, so its `resume` can be undone by a late `to-share`, which errs on the safe side.

## Any other command

**How it showed.** `resume`, or any other command, was still starved by programs that changed the same thing without a break. It would undo
their changes, so it must show that it still waits after the last of them, and that takes a round trip.
Found by an independent check.

**Fix** (`admin/api/turns.py`). A request that gets a 412 takes the turn: the replica stores a hash of it in `notice/turn`. Every other operator's change,
on any replica, waits until that request has come again and been made, or for a second. What may be stored is decided as before, so a turn that is lost,
forged or never used costs only time.

**Test.** `test_a_resume_is_made_while_other_orders_never_stop`. It used to write to the store directly, as no program can. It now sends a real `pause`
ahead of every try of the command, and fails without the turn.

**Cost.** One more read for each change. After a 412 whose sender doesn't ask again, the next changes wait for up to a second, `to-share` too. A command that takes
over a second to ask again can still lose. Farms that join or rotate their keys don't give way, nor do replicas that have yet to be upgraded. Backups leave the key out.
