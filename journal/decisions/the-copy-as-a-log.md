# The outside copy as a log

Date: 2027-01-10. Area: store. Test: `tests/store/test_appended_copy.py`, `test_record_log.py`, `test_catching_up.py`.

**Problem.** Each change and each outcome made every replica read all rosters and rewrite its whole file. At 100,000 listed farms a review measured 6 s for an outcome, and 5 CPU-s and 124 MB for a change. One read had an operation for each feeder, and failed from 1,366.

## Choices

| question | chosen | turned down, by argument |
|---|---|---|
| how to learn what changed | one watch on every key, so every revision is seen | `min_mod_revision`: etcd still reads the whole range. Several watches: no order between them |
| a whole read of one moment | open the watch, read pages, and lay the watch's writes over them | pages as of one revision: etcd forgets it within 30 s |
| a second voter's word | it must agree on the revisions of the batch's last keys. A missed write shifts every later one | reading every value again |
| torn or damaged? | a mark of the synced length, written after the sync. Within it damage is refused; beyond it a tail is dropped | scanning for a later sound record: a file that was cut short would pass as an older copy. A second sync |
| when to compare with the store | a new watch, a new gap, another's write to the file, or a batch that deletes history or takes a head back | at each fold: the kept file would already hold the deletion |
| when to fold | once half the file is out of date, in a draft beside it, while appends go on | once the changes outgrow the backup. We built that first, and a file of 560 MB stayed so after its history had left |

## Measured

Three replicas on three cores of a busy machine (load 40 to 65). 110 feeders of 910 listed farms, none connected, a month's history, two rounds of 60 s, and a change every 2 s.

| median; worst | a change, s | decided until signed, s | CPU-s | MB written, but for etcd |
|---|---|---|---|---|
| 7c100eed, with two days of history | 1.6; 7.9 | 8.9; 12.0 | 313 | 9,998 |
| the log | 0.065; 2.0 | 0.36; 0.71 | 89 | 40 |
| the log, again | 0.072; 1.6 | 0.32; 0.54 | 81 | 39 |
| the log, while tests shared its cores | 0.16; 2.4 | 0.50; 0.92 | 146 | 41 |
| no copy | 0.043; 1.4 | 0.10; 0.21 | 72 | 12 |

The first row also lacks that day's other changes, so the last is the measure of the copy alone. The targets were 0.1; 0.5 s for a change, and about 0.2 s for an outcome. **Only the first median is met.** The worst changes are nearly as slow with no copy, and we did not trace them. An outcome takes four more round trips and a sync, ten feeders at once.

The review's probe of one change gave 0.11 CPU-s and under 1 MB. A whole read of 10,000 heads took 0.44 s, and the next after all their rounds 0.03 s.
Three replicas of 7c100eed were upgraded in turn, and each confirmed a change at each stage within 0.14 s.

## What went wrong

- The property test found an old bug, once a new key had shifted its random draws. A replica with an older copy finished another's restore into an empty store, and the last changes were lost. It now leaves a store alone that has all its changes and more.
- A backup used to leave out old evidence, and now holds all. So a store with 530 MB of evidence that has yet to [leave](history-leaves-the-store.md) took 107 s to restart on those cores, with all three replicas comparing in turn.

## Replaced tests

| test | now |
|---|---|
| `test_a_read_that_goes_on_from_the_last_finds_what_a_whole_one_does` | the same steps, compared with the file. A rollback also ends the model's watches |
| `test_a_backup_is_of_one_moment` | any one moment during the read, not the first. It also deletes, and writes behind the reader |
| `test_a_backup_lacks_none_wherever_they_are_packed_while_it_reads` | a whole backup, at 25 moments, not 5 |
| `test_a_watch_ends_at_a_cancellation...` | half a line no longer wakes the caller, so the server does not wait for that |
| `test_changes_that_wait_together_share_one_write`, `test_a_read_that_is_held_up_shows_nothing...` | hooked on the reads that are now made |
