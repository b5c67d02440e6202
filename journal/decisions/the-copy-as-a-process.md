# The outside copy as a process

Date: 2027-01-10. Area: store. Test: `tests/store/test_copy_process.py`, `tests/store/test_catching_up.py`.

**Problem.** Every outcome waits for the outside copies. They shared an event loop with `status`, which takes a second at 100,000 farms, and [waited for files of history](../fixes/store/outcomes-that-waited-for-history.md). A slow election made each write its whole file again.

## Where the wait goes

From the vote that completes a majority until its signer may store it:

| step | before | now |
|---|---|---|
| the copy asks how far the store has got | a quorum's read, with a witness | none: the watch has just shown the vote |
| a second voter confirms the batch | a quorum's read, with a witness | one trip to the witness |
| the append | a sync | a sync |
| the note | a write, during which no other append began | a write, beside the next append |
| the signer reads the notes | twice, with a witness | never: a watch that has brought a note of that revision has brought all earlier ones |

The least is a sync and one trip, to tell the signer. What is left over that is the witness, and the note going through Raft.

## Choices

| question | chosen | turned down, by argument |
|---|---|---|
| which process | its own | the signer's: a fold or a comparison of a large store would hold up every vote |
| how a command awaits its own replica's copy | it writes `notes/asked/R`, and waits for a note of that revision | a local socket, which is a second way to say what the notes say. The revision of `notice`, which needs no write, but would not find a file that has gone when the command changes nothing |
| history that has moved | the copy keeps the old keys, and does not name the segment, until another task has saved it | naming it at once: a restore would then find a file missing |
| a watch that has ended | a new one replays the last eight replies, which must be the same | trusting the revision alone: a store that was rolled back uses it again |
| the start gate | all compare at once, and only restores take turns | |

## Measured

On two cores of a busy machine (load 40 to 70), so only differences count. Three etcd members and three copies, with no delay between them, and 100 votes; two runs of each in turn:

| | the wait, ms: median; 90% | CPU for a vote, ms: Python; etcd | CPU for any other write, for each copy, ms: Python; etcd |
|---|---|---|---|
| before | 21.9, 23.4; 30 to 32 | 28; 53 to 54 | 0.30 to 0.32; 0.33 |
| two reads fewer, and none by the signer | 13.3, 14.6; 18 to 21 | 24; 44 to 47 | 0.30 to 0.32; 0.26 to 0.31 |
| with the witness's one trip, but also the store's client on `h2` | 16.9, 18.5; 22 to 23 | 36 to 37; 44 to 45 | 0.56 to 0.58; 0.43 to 0.53 |

The last row has two changes, which were not measured apart. The first can gain only where replicas are far apart.

`benchmarks/round 100 --rounds 6 --no-ticks`, one run each, around the commit that made the process:

| | replicas' CPU an hour, s | of which the APIs and copies | median turnaround, s | replicas' memory, MiB |
|---|---|---|---|---|
| before | 4.49 | 0.37 | 0.84 | 1,547 |
| after | 4.24 | 0.35 | 0.78 | 1,794 |
| after, with no copy | 3.80 | 0.10 | 0.68 | 1,529 |

Single runs differ by about as much as the first two rows, and the p99 was worse after (1.6 s against 1.0), while tests shared the cores. 900 farms did not finish on two cores.

With two of five replicas lost, a round of 96 farms took 1.3 to 1.5 s. It took 1.5 to 1.6 s while a survivor's API stood still, and 5.8 to 6.6 s while 1,000 feeders' history was fetched on those two cores. The independent check had found 19 to 22 s for both.

At 100,000 farms, five replicas took 60 s to pass the gate, 12 s each in turn. Comparing at once was not measured at that size.

## A wrong guess

We expected the copy to be most of what 0.7.0 costs over 0.6.0. At 100 farms it is a tenth of the replicas' CPU, and a process of its own saves none of that.

## What stands in the way

The copy still watches every key, so each heartbeat and each record of a draw costs every replica the last column above, for nothing. Several narrower watches have no order between them, so a note could not name a revision. etcd's progress requests would give one, but need a stream that the store's client can write to again, and the model of the store too. That was not built.
