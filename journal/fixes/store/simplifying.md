# Reading the finished system

Date: 2027-01-04. Area: store.

**Problem.** Set-up, drivers, the API and the page had added nearly 9,000 lines in one go. `protocol/round.py` had 503 lines,
`store/` 22 files side by side, and `farm/` 20.

| what | became |
|---|---|
| `protocol/round.py` | 394 lines that hold the round's steps and waits. What a sum becomes went to `publisher.py`, the keepers to `panel.py` |
| `store/` | keys and records; the supervisor is `store/member/` |
| `farm/` | the controller; and `link/`, `live/`, `records/`, `drivers/` |
| `coordinator/` | the round's way; onlookers are in `monitoring/` |
| a read, a comparison of revisions and a write, spelt out in each API route | `value_of`, `unchanged` and `Call.change` |
| a `signal` from the merge to the farms, which was always empty | gone |

We expected to delete more. The line counts hardly moved: the trouble was where things were, not repeats.
Collecting and checking stayed in one file, though it is long, so that a whole round can still be read in one place.

A comparison on 900 farms, three runs each in turn, showed no cost from the new features: p99 0.57, 0.69, 0.74 s at 4ddb6ae, and
0.52, 0.72, 0.78 s at 183ee08. The replicas hold 240 MiB more, for the API's processes.

## What the checks after it taught

Nearly every bug that was found afterwards was in a way back from disaster, where the tests had tried only the mildest case:
one empty replica instead of two, a kill instead of a power cut, an order before a restore but none just after.
[Bugs found](../../../docs/bugs.md) lists them.

Three things were left as they are, because any change to the code would have needed the whole check again: `recover` beside
frozen replicas, changes dated by a wrong clock, and the crowd in `benchmarks/farm`, which can't keep up with its default rounds.
The first two are among [the edges](../../../docs/guarantees.md#the-edges).
