# Saying which limit binds, among 10,000

Date: 2027-01-10. Area: operations. Test: `tests/page/test_limits.py`, `tests/farm/test_held_back.py`, `tests/coordinator/test_many_decisions.py`.

**The problem.** A farmer was told only that "its branch or the feeder" had no room. The page had no tree, and the proof said nothing of what held farms back. With ten measured limits on each of 1,000 feeders, one look at the cluster's health took up to 2 s of CPU.

**How a signal names the limit.**

| option | result |
|---|---|
| A field of the loop's `Decision` | Built, and taken out. Models of a feeder unpack that tuple as numbers |
| An unsigned field after the signature | Built. A test of mutated signals then had one accepted, and that test is right |
| **A signed field, left out on the earlier wire** | Chosen. A farm of 0.6.0 gets the bytes that it knows, for one more signature a tick |

A branch with no sum is never in a signal. Its farms have their parts of it, so each can tell when that is its lowest limit.

**What the battery asked for** is its plan's charging with no limit. A battery that is held back asks again for what it missed, ever faster as the quarter-hour ends, so adding up its requests would overstate them. The record is the most that it had got and still wanted, at any moment. It stays on the farm.

**The proof** has a last column, `binding_s`. It is left out until every replica is upgraded, since a majority must sign the same table. The owner counts it outside the loop's saved record, so after a takeover it is only one owner's part.

**A quick look.** One process, a model of the store, 1,000 records of ten measured limits and two hours each, and a day of steps on every feeder. The later run also froze the collector's view of the model store, which the real API does not hold.

| CPU for one look | before | after |
|---|---|---|
| Every record has changed | 1.75 and 1.97 s | 0.21 and 0.33 s |
| A fifth have, as for an open page | 1.09 s | 0.09 s |
| None has | 0.79 s | 0.06 s |

A profile had put a half of it in judging the last hour's 40,000 intervals twice at every look, a third in decoding, and a tenth in making spans of every cap's steps. Now a record is cut down as it is read, and judged once. Ended rounds are read ahead in the background, and the page asks only for the branches that bind or are not surely under their caps. It draws 1,000 feeders in 14 to 31 ms.

**What failed.** A look at first showed a feeder's round before, while very many were still to be read. That was quick, but a later read could then show an older round than an earlier one, against OPS-5. A look now waits for them. So if 1,000 rounds end within seconds, one look still takes about 2.5 ms for each that is left.

`benchmarks/feeders --replicas 1 --workers 1`, with the whole cluster on two cores of a busy machine and no farm connected. One run each:

| `status` at 1,000 feeders, while their rounds end over 200 s | median | worst |
|---|---|---|
| Before, 30,000 farms | 0.44 s | 0.83 s |
| After | 0.24 s | 0.50 s |
| After, 100,000 farms and 9,000 branches | 0.39 s | 0.92 s |
| The same, while every feeder's limits are replaced | 0.44 and 0.59 s | 0.69 and 1.49 s |
| The same, with nothing going on | 0.21 s | 0.41 s |

**Replaced tests.** The page's words on a branch moved from the panel of the draw to the tree, and `tests/page/test_verdicts.py` looks for them there.
