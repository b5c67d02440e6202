# The history check

Date: 2027-01-04. Area: cap-check. Test: `tests/verify/test_planted_bugs.py`.

The tests so far asked the system's own run tables whether it had behaved. `lowmere verify RUN` asks the farms.
Its claims were listed from the promises, the README and `docs/`, apart from the code that keeps them.

## What is recorded

Each farm host appends to one file ([`sim/history.py`](../../src/lowmere/lab/run/history.py)): boots, every message
really sent and received, which of those got past the faults, every dispatch, and what the disk held at each
`Ack` and keeper's answer. At the end, the store is read once more. That is 5.5 KB a farm-round at 900 farms.
Only each farm's own order is used, so wrong clocks don't matter. "Late" means: sent after this farm had been
told of the seal, or rejected every time that it was sent.

## The promises

[`verify/promises.py`](../../src/lowmere/lab/checker/invariants.py) has them as claims, each with its count. Those of a metered feeder came [later](../fixes/live-loop/checking-the-live-signal.md).

| | claims |
|---|---|
| P1 | Outcomes are signed. A round has one opening, one check for each attempt and one outcome; a version has one policy. What farms received is what the store holds. Each round builds on the last published version. |
| P2 | A receipt is for one update, sent in time on the round's base, and it is counted. What is counted was so sent, and counts once. Weights and parameters are recomputed from those updates. One that was never answered may go either way. |
| P3 | Each draw is opened with the run's seed, and equals the envelope from the farm's traces plus its noise. The published policy is, slot by slot, a checked candidate. Its sum is recomputed, and with the reserve is under the cap. The reserve holds at least the unchecked farms' reported load and what they could really charge. With their true envelopes in its place, open slots are still under the cap. A refusal keeps the version. |
| P4 | Acknowledged versions never fall, through reboots too. A farm runs the newest. It is in fallback exactly when it should be, and then keeps to its share. It never charges above its ceiling, and is idle on a wrong clock. |
| P5 | Updates are a few numbers. Draws are under three fresh masks, and are repeated exactly. An attempt has one set. Keepers answer for 8 farms or more, and never go back. |
| P6 | `Ack` and `Masks` are on the disk first. At the end the store has every version, unchanged evidence, and a head no older than any farm's. |
| Cap | No breach, from the recorded dispatches. |

The merge, the ceiling, the envelope and the reserve's floor were written again from `docs/merge.md`. Borrowed: the
mending of a faulty meter (`Readings`), the test of a well-formed update (`flaw`), the codec, the signature check
and the simulator's ledger. The docs left out the layout of a draw, the masks' construction, the clipping of scores
and peaks, how the evidence is spliced, and the quarter round that a farm waits for an outcome. Those were read
from the code, the merger's included, and are now documented. So the two could share a mistake there.

## It can fail

`tests/verify/test_planted_bugs.py` adds one line to a copy of the source, and runs 16 farms on a real cluster.
The same faults with no bug break nothing.

| bug | faults | broken claims, and how often |
|---|---|---|
| no fence | owner paused before its commit, three times | version kept 1, evidence kept 1 |
| no de-duplication | half the farms repeat a message | counted once 18 |
| push before commit | owner killed before its commit | one outcome 1, stored first 1 |
| no reserve | a fifth cut off | reserve 4, whole feeder 3 |
| no start gate | an old disk makes a majority with a laggard | base 1, one outcome 1, stored first 1 |
| no save before acknowledging | farms crash | saved first 115 |
| no mask | any | masked 68, draw 68 |
| no fallback | a fifth cut off for four rounds | fallback 12 |

Wrong guesses. A push before the commit was expected to give one version two policies. It didn't: the farms had
moved on, so the next owner got no draws and refused the round, which gave it two outcomes instead. That bug and the
missing gate also stall the cluster for minutes, so those runs are stopped once the history shows the breach, and
are judged on a claim that an unfinished history can show. Without a fence, only the last look at the store
showed anything: the woken owner overwrote a version, and no farm was listening to it. It won its race with its own
worker in one pause of three, so that test and its control now delay the worker's news by 2 s.

## Runs checked

No claim was broken in any of these.

| run | rounds | time to check, in 5 processes |
|---|---|---|
| 900 farms, with an outside faults file | 50 | 13 s (39 s of CPU) |
| 3,000 farms on 5 feeders | 2 | 4 s (10 s of CPU) |
| 20 farms: dirty meters, deep caps, liars, 36 farm crashes, 4 owners paused or cut off | 40, of which 26 refused | |
| 60 farms, under `price` and `fedavg` | 8 each, all refused | |

100,000 farms have not been tried.

One finding turns on the wording of P4. A farm that reboots with an old or empty disk and can reach nobody
dispatches under an older version than it once acknowledged: 352 times in the 20-farm run. It was always in fallback
and inside its share, and it acknowledged nothing older. The check counts these in a note, and calls it a breach
only outside fallback.

## What it can't see

- Whether a majority held a write, or a disk was synced, unless a fault then loses it. A farm's disk that comes back
  older is only counted, since the check doesn't know whether a fault meant that.
- Which of a farm's different updates came first, or whether one that it sent in good faith missed the deadline.
- The reserve's margins, the stress, the ladder and how the limit is set, except through a breach. The sum of a
  refused round, apart from each draw in it. The merges of `softmax`, `frozen` and other packages' rules.
- What many sums or updates reveal together, and whether keepers were drawn by the public rule: see `docs/security.md`.
- Rounds whose history a power cut took. They are counted in a note. The history must not be on a disk that a fault
  fills: a hole in its middle can look like a breach.
- Slowness. A cluster that does nothing breaks no claim.
