# A faster study

Date: 2027-01-05. Area: live-loop.

**Problem.** A study of 900 farms for 336 rounds was to take a third of the time of 0.4.1's metered one, on 32 cores.

**Method.** Three cores of a busy machine, on which the same work varied by 40% from one minute to the next. So each pair below ran at the same time on one core, once,
for 12 rounds of 900 farms with two meters. Nothing here was timed on 32 cores.

| CPU-s a round | the farms | the main process |
|---|---|---|
| 0.4.1 | 11.38 | 0.72 |
| now | 4.36 | 0.35 |

That is 0.39 of the work, and 0.49 of the part that only one core can do. Nearly all of it came earlier, with the smaller sum and the faster planner.

| change | gain by itself | kept |
|---|---|---|
| Rows in shared memory, no wait for calls that have no answer, and hours filed as one array | main process 0.373 → 0.345, one after the other, so within the noise | yes |
| Up to 32 processes, not 16, with the batteries dealt out evenly | not measured | yes |
| The compiled steps are cached, [now that this is safe](a-farms-start.md#a-stale-cache) | with the first row, the first two rounds took 5.3 s, not 8.2 | yes |
| Farms of one process verify a card once, and share the envelope's common part | farms 4.64 → 4.42; the first two rounds 30 → 22 s | yes |
| The feeder's step with no reference counts | 211 → 198 µs for 900 farms | no: it needs a private option of numba's |

The dispatch was the same, bit for bit, before and after the kept changes.

**What is left.** The profile is flat. Training takes 27% of the farms' time, planning 22%, bids 14% and masking 11%. The largest single function is the compiled planner, at 16%.
Nearly half of the main process is the live loop's 360 steps. Meanwhile the farms' processes are idle, since each interval's plan needs to know whether the last one's readings were believed.
Planning ahead on a guess would need each farm to be rolled back, and was not built. Leaving the masks out would save about a fifth, but a study would no longer run a deployment's code.

**A wrong guess.** I expected the pipes and the uncached compile to be the main process's cost. It was the live loop, and working out every farm's connection several times a round.
