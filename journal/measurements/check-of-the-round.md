# An independent check of the round, the signers and the outside copy

Date: 2027-01-10. Area: store. Test: `tests/store/test_withdrawal.py`.

An independent check ran the real programs of 4c4571ae as separate processes. Its four cores were shared with a full test run, at a load of 70 to 115 on 32 cores.

## What held

| what was tried | result |
|---|---|
| Three replicas with named copies. One's copy or etcd was frozen or killed, and then every disk was rolled back, 17 times. In some, a replica was killed again during the restore | No read of 4,385 lacked any of the 741 confirmed changes. No copy was set aside |
| The same on a lone replica, 12 times | None of 815 reads lacked any of 280 changes |
| Three replicas and ten farms under 18 faults: copies, signers, workers and etcd killed or frozen, cuts, old and empty disks, and all killed at once | A checker that shares no code with the project found nothing in 6,685 calls and 94 rounds |

## Finds

- [A withdrawn version looked like a rollback](../fixes/store/a-withdrawn-version-looked-like-a-rollback.md). It showed in two runs of two. It did not with the version left to publish, or with the fix.
- An upgraded owner gave farms of 0.7.0 receipts with another digest, since an update's type had reached 16 fields. 85538cf9 had fixed that by the time that it was traced.
- An earlier run of the third kind ended in a known issue. Every disk was rolled back, each to a different time, and the store waited for `lowmere recover`. That run's record was never judged.

## `benchmarks/promises`

Neither run was repeated.

| run | broken | what the record shows |
|---|---|---|
| Seed 52817, 15 minutes | P4, in 1 case of 16,881 | A farm worked through eight rounds of queued messages. It sent its `Ack` of version 113 just after its status showed 116. What it ran never went back, nor did what it acknowledged, but the rule takes both as one series |
| | USR-4, in 5 of 2,442 | The first was in a gap of about 7 s with no draw, after one tick had no sum. One keeper had just been killed and another farm that was asked gave no answer, while a replica's disk was slow. The cause was not established |
| Seed 60413, 4 minutes, from 0.7.0 | P2 and RND-2, in 48 | The receipts above |
| | P6, USR-1, USR-3, OPS-1 to OPS-3 and OPS-5, in 89 | The check's own fault: 0.7.0 lists changes with no `id`. With those taken out of the record, all held |
| | REP-4, in 3 | It crashed or hung the copy's process on a replica of 0.7.0, which has none |
| | ORD-6, in 23 | A farm of 0.7.0 greeted for 45 s and got no answer, while its owner ran 0.7.0 and one replica was upgraded. 85538cf9 also mends links to such owners, but the run was not made again with it |

## The tests that were changed

Those of the store's client, the copy, the gate, the signers and the round are as strict as they were, with two remarks.

- The slow share now gives a block every 15 s, where it gave nothing for 30 s. A share that is silent for 20 s still counts as hung.
- Half of the schedules' owners store one entry at a time, so a takeover between the seal and the merge is still reached.

## Leads

These come from reading the code.

- A replica of 0.7.0 still takes a withdrawn version for a sign of a rollback.
- `loses_its_version` counts a withdrawn version's late signatures, so it may judge a change of replicas by a version that no farm holds.
- A copy from just before a withdrawal may hold a majority's coming votes and no mark. Restoring it by hand, while only refusals have followed, would put that head back.
