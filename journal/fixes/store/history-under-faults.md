# History and the appended copy, under faults

Date: 2027-01-10. Area: store. Test: `tests/store/test_history_faults.py`, `tests/deployment/test_history.py`.

An independent check of [the copy as a log](../../decisions/the-copy-as-a-log.md) and of [history in files](../../decisions/history-leaves-the-store.md). Every fault below was found by reading.

| fault | rule now | shown before the fix |
|---|---|---|
| A copy dropped old keys before their file was beside it | The copy saves the file first. It cuts it from the keys that it is about to drop, so a paused replica delays no change | on the model of the store |
| With a link as `outside_copy`, history stayed on the machine; and a `.kept-N` looked for a folder of its own | The folder is beside the real file | likewise |
| A planted segment could hold any key, such as a meter's, and a restore after the review wrote it | A segment gives only keys of its own series | likewise |
| The review missed future rounds in the index, and planted future days made every real day expire | The review reads the index. Only segments up to the one being added count towards expiry | likewise |
| `replicas list --wait` took the lack of a note for a full disk, and a new replica's first note could come 10 s late | The supervisor reports a mark in the folder itself, which each start clears. A deleted folder is filled in 10 s, not an hour | no: in three tries on real replicas the worker came up later still |
| Restoring a backup from before a move did not bring back a lost file, though the error advises it | The file is cut again from the backup's keys | no |
| `status` read the last round with no way to fetch it. Future rounds can push it out of the store, and then be withdrawn | It fetches | no |
| A transaction that etcd refused failed all those that shared its request | Each then goes alone | no |

## What held

On one real replica and on three, with named copies, two clients made changes while history moved. All replicas were killed, and junk was added to each copy's end. Copies were rolled back, cut, overwritten and taken away, and history folders were deleted. Then every disk and every copy but the newest was lost. None of 404 and 469 confirmed changes was missing, and `why`, `proof` and `changes` answered as before. Three machines were also lost in turn, one with false files, and the answers stayed the same. The machine was busy.

## Shares after every disk is lost

`benchmarks/operations` once found 1,510.4 kW of shares under a restored cap of 1,508. The cap had been raised to 1,515 after the backup. The sum was the same before the loss, and fell as each farm heard from the restored store. That is L8: a farm that is cut off can't know of the loss.

The claim was replaced. It now leaves out what such farms hold beyond the restored roster, but only while the store has raised no share. So finding 1 of [the operations check](../../measurements/operations-check.md) would still fail it.

## Left

- `lowmere backup` exits with 0, and warns, if no replica has some file of history.
- Damage to a copy that leaves its times alone, as a failing disk's does, is found only at the next start, unless a fold has mended it. Every change used to rewrite the file.
