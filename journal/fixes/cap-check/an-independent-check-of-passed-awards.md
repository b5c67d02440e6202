# An independent check of passed-on awards, and the project's own promise check

Date: 2027-01-08. Area: cap-check.

This was done from the promises, the docs and the code, by someone who wrote none of them.

## What the project's checks lacked

| | `benchmarks/operations` | `soak` and `verify` | `benchmarks/promises`, which is new |
|---|---|---|---|
| farms | many to a process, with no battery | many to a process, on a simulated clock | one `FarmApp` to a process, on the wall clock |
| operators | yes | none | yes, with commands, mistakes and posted readings |
| reads | each key alone, so one may go back | | one order of all changes, which no read may go back in |
| partitions | none | by a proxy | silent loss at a router: both ways, one way, or one port |
| grants, live sum, branch, export | none | yes | yes, by the devices' true power |
| result | by claim | by claim | by promise, with those not exercised |

The new check also hangs or kills each of a replica's processes alone, overlaps faults, puts back cleanly stopped disks, and ends with a restore, a recovery or a rebuild. Adding this to `operations` would have replaced its network, its farms and its judge, so that stays as it is, for races to enrol on many farms. Lying farms, faulty meters and opening the masks stay with `soak` and `verify`.

The farms run the real program, with a simulated driver and a tap on the connection. Finds 6 and 7 needed those, since `farm status` shows neither receipts nor how long a command holds.

## Finds

| | promise | what happened | cause | then |
|---|---|---|---|---|
| 1 | | Passing awards on gained only in the simulator. | The query followed the signal on one ordered connection. The fault `deaf` dropped the signal and delivered the query, which no real link does. | Passing on was taken out. |
| 2 | P5 | True loads of 80, 88, 91 and 94 kW could be read as 81.3, 89.1, 92.2 and 95.3. | Where the connection binds, the returned award is the connection less the load. | the same |
| | P8 | A farm freed 23 kW, and 94 kW was passed on. | It told parts of its battery's power, which was relisted before a takeover. | the same |
| | P7 | A liar with a 20 kW connection, left out of the sum, added 50 kW to the others' awards. | Only its battery bounded it. | the same |
| 3 | P3 | Honest farms' traces added up to 654 to 681 kW on a cap of 600, and every round was published. | One farm's load beyond its listing was left out, even if it was in the sum. | Fixed: all four rounds are refused. |
| 4 | P8 | A stuck gauge that flickered by 0.1 kWh let a battery run to 0, with a backup of 30 kWh and no warning. | Any change renewed the lease. | Open when this was written. A fix to try: renew only at a new low since the last charging. |
| 5 | SIG-7 | With one farm on an old disk, export shares added up to 910 kW under a cap of 800. | Shares move between farms, and a farm went by its saved one after a boot. | Fixed; the fix was only read. |
| 6 | SIG-1 | Six farms sent commands at their awards that held until 38.7 s after their last signal. | A new replica list dropped the signal, and with it the deadline, but not the grant. | Fixed: 29 s. |
| 7 | P2 | Three farms had receipts with two digests in one round. Nothing was lost or counted twice. | Updates were compared as numbers, by which -0.0 is 0.0. | Fixed: one receipt. |
| 8 | ORD-5 | A farm that had just reconnected ran a new version on old prices, for under 1.2 s. | The owner greets it with the outcome, and then the prices. | Open when this was written. It costs only money. |

Finds 2 to 5 came from scripts on the real state machines, and 6 to 8 from whole runs. My first guess at 7 was that removing a replica had lost a stored batch. The store's logs had it, once.

Reading showed nothing wrong in the ledger at a takeover, the fleet's money, branch meters' answers, or reads with one witness. Only the simulated farm sets seeded noise. None of these was attacked with a script, though the runs judge reads and takeovers.

## Runs

Two or three ran at once on three cores. "Outside" is a check that is not part of the project. Faults include the farms'.

| check | commit | seed | replicas | steered by | ending | rounds | faults | broken |
|---|---|---|---|---|---|---|---|---|
| own | d24aea23 | 0 | 3 | meters | restore | 45 | 9 | none |
| own | b15e5e79 | 301 | 3 | sum, with a branch and export | | 81 | 29 | P8, SIG-1 (find 6) |
| own | 51a32c7f | 302 | 5 | sum | | 85 | 29 | P2, RND-2 (find 7), and the read below |
| own | aeac5a37 | 303 | 5 | meters | rebuild | 52 | 12 | none |
| outside | 9d8d13e8 | 201 | 3 | sum | restore | 128 | 53 | none |
| outside | c16a7004 | 202 | 5 | meters | | 81 | 27 | none |
| outside | 51a32c7f | 203 | 3 | meters | recover | 70 | 18 | ORD-5 (find 8) |
| outside | aeac5a37 | 204 | 5 | sum | | 85 | 17 | ORD-5 (find 8) |

`benchmarks/operations --farms 18 --rounds 8 --round-s 5 --seed 304` at aeac5a37 failed none of its 33 claims, of which 0 had no cases. `soak` was not run.

In run 301 export reached 156% of its cap. In the excesses that I looked at, the branch's batteries had stopped charging together, and the next signal or two ended it. No quarter-hour was over, but a run this short is a weak test of that.

**One rule of my own was changed after it failed.** In run 302 a `status` that took 3.5 s showed a `resume`, but not a cap that was stored 0.9 s before it. Both were confirmed during the request. My rule wanted the whole answer to be of one instant, which no promise says, and which one healthy coordinator would not give either. Each part is now a read of its own, and must still be current.

## Not done

No run had time for every kind of fault, which takes about 40 minutes. The own check ran 20 of its 44 kinds, and never `--ending recover`, so the rest may have bugs of their own. No run had a wrong clock, a theft, a lying farm or `lowmere meter`. 35 promises were exercised in none of its runs, and "held" means only that no rule for that promise failed.
