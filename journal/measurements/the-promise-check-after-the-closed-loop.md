# The promise check after the closed loop

Date: 2027-01-08. Area: tests.

A checker who wrote none of the code ran real co-ops through their public interfaces: twelve farms and three or five replicas, each a process in its own
network namespace, with rounds of 6 s. Operators worked through every replica while nodes failed, and the record was held to [the promises](../../docs/promises.md).
The machine was often fully loaded. **No data was lost, and no answer was wrong. One farm was slow to find a new owner**, which is not fixed.

| commit | seed | replicas, meters | ending | rounds | faults | flagged |
|---|---|---|---|---|---|---|
| 3fe4ca6a | 4801 | 3, 2 | none | 26 | 12 | the check as it was for 0.4.1: P5 and ORD-5 |
| 8bc65455 | 4811 | 3, 0 | `restore` | 146 | 70 | two errors in the check's new rules |
| b45da77e | 4812 | 5, 2 | `recover` | 148 | 61 | one gap in the record |
| 29bc1c42 | 4813 | 5, 0 | not reached | 108 | 44 | a cut that the check failed to undo |
| 915e06b8 | 4814 | 3, 2 | `recover` | 107 | 60 | nothing |
| 6d2a86aa | 4813 | 5, 0 | `rebuild` | 87 | 37 | the slow farm, and ORD-5 |

To the old faults were added: clean restarts of one replica and of all; a restart, and a crash of etcd, with a minority down; a copy from a clean stop put back
later, also with its proof unspent, and also among only those replicas that had missed the changes since; the owner out for 50 s; and a minute with no meter, or with seven farms.
With a minority down, changes and rounds went on 3 to 10 s after the restart or crash, in the six cases that were timed.

## Verdicts

- **Not exercised:** RND-1, RND-2, OPS-9, ENR-5, REP-6, REP-7, BAK-6, FRM-3, FRM-4, FRM-7, SIG-2, SIG-3, MON-3, MON-5, MON-6 and SEC-3.
- **Broken once:** that every sound farm has a signal 30 s after a failover. This was the check's own reading of USR-4.
- **Held:** all the others. Among them: no signal or grant outlived 30 s; no keeper answered for under 8 farms; no tick came twice under one stock; sums were the farms' draw; and
  feeders with no meter kept their sums through failovers. With rounds so short an award also lapses with its round, so only the minute with no meter tests the grant's own lease.

## The slow farm

A farm had been cut off for 25 s when it reached one replica, which sent it to the owner. The owner then hung for 50 s, and the farm waited for it all that time,
on its share, while the rest followed the new owner. By the code, [`Session`](../../src/lowmere/client/session.py) doubles its wait for a named owner with each
earlier timeout, up to 120 s, and a redirect that names an owner does not reset that. The doubling spares a busy owner, so a fix needs measuring with thousands of farms.

## What was the check's fault

| flagged | cause |
|---|---|
| P5 | it did not know the live sum's masked stocks |
| ORD-5, twice | one status of a farm that had just connected showed the outcome but old prices. The next, within 2.2 s, had the new. The promise is "within seconds"; the rule was left as strict |
| a tick came twice | under a new owner's stock, so with a new pad |
| a false sum; three rounds with no outcome | both were from before it had begun to watch the farms. They had acknowledged those rounds |
| a replica with no leader for 150 s | two overlapping cuts were half undone, and left it cut from two others. That seed was run again once this was mended |

## The project's own check, and the upgrade

`benchmarks/operations_check` crashed at set-up, and expected a restore to remove later caps. Once ported, it passed all 33 claims at 8bc65455 (seed 4821, 40 farms, 12 faults).
It now requires that a restore keeps a later cap and puts back a cancelled one.

A co-op made by 0.4.1 opened whole under 3fe4ca6a. It differed in `hold`, in a restore that keeps later caps, and in `verify` of an old run, which exits with 5: all are
in the changelog. `report` of an old run no longer says how much room the signal left unused.
