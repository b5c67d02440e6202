# An independent check of the fixes since fa4d0f9

Date: 2027-01-04. Area: clocks.

By someone who wrote none of them, on a busy machine. One run of each.

| tried | result |
|---|---|
| One farm's load jumps, by an outside scorer: `window`, `market`, `drift` at 200 farms, `window` at 900 | no breach; peaks 0.96, 0.97, 0.98, 0.99 of the cap. `drift` refused every round of its last two days, and kept charging |
| Tight connections and backups, 100 farms | the scorer found no fault |
| `benchmarks/soak --farms 60 --rounds 48 --seed 110`: 13 boots from old, empty or corrupt disks | the scorer and `lowmere verify` found nothing |
| Three replicas a month ahead for 15 s, nine `farm run` processes, rounds of 6 s: alone, with a restart, with four farms | held, `status` said so, and a new version came 3 to 5 s after the clocks were right |
| The same with every farm ahead too | hourly rounds: held. Rounds of 6 s: published from the future, and stuck, as [the edges](../../docs/guarantees.md#the-edges) say |
| Tariffs with gaps, cents, prices per MWh, NaN | refused with the row. Eight hours in cents load with a warning |
| `make test` on two cores | 137 s |
| `.ci/run` with `CORES=24` | 441 s with 3 failures; then 482 s at 1500b7d with 2 others. Each was fixed and passed alone; no whole run has followed |

**Found and fixed.** `lowmere init` crashed on a plain install. A replica that had started under a wrong clock took a second jump
to that time for a return to the right one, and published at once. Both are in [the bugs](../../docs/bugs.md). Three tests were stale, one
failed on a note of `lowmere verify`, which is gone, and one read a replica's file before it had first been written.

**Changed tests.** Two had become looser, and are strict again: `assert_promises_kept` let any farm run no version, not only a
crashed one, and a disk's trouble no longer had to clear at once. The rest are as strict as before, or stricter.

**Left.**

- If replicas restart during a jump, farms take their own clocks for wrong, and idle their batteries. That was still so 8 s
  after the clocks were right. By the code it can last a quarter of a round.
- With a version from the future, `status` counts no farm in fallback though all are, and `confirm-clock` says that rounds go on.
