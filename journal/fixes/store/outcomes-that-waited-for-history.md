# Outcomes waited 20 s for a copy that was fetching history

Date: 2027-01-10. Area: store. Test: `tests/store/test_copy_process.py`.

**Found by** an independent check of the system at its limits. With two of five replicas lost, every outcome took 20 s while a week's history was stored, or while one survivor's API stood still.

**Cause.** The outside copy was written by the API's process, and fetched each new file of history before it appended anything. With two replicas lost, an outcome needs every survivor's copy.

**Fix.** The copy has a process of its own, which is watched for hangs as the signer is. It appends everything but the moves of history at once, and follows each move when another task has saved its file. A copy that must fetch before it can be written at all says so in its note, and is passed over meanwhile. That task also lists the folder every few seconds, so a deleted file is put back, and `outside_copy_failing` is raised until then.

**Cost.** One more process on each replica. A command makes one more write to the store, by which it asks its own replica's copy. See [the decision](../../decisions/the-copy-as-a-process.md).
