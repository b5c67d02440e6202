# A run with no ticks, which `verify` called broken

Date: 2027-01-08. Area: live-loop.

**Problem.** `lowmere verify` called P3 broken on every run of `benchmarks/round --no-ticks`. With 24 farms and three rounds, 36 of 72 draws were
"not the farm's own last week", by 0.1 kW and more.

**Cause.** The guess was that farms missed only the skipped steps. They missed all of them: a farm host ignores a step that is not its next one,
so it also ignored the six that each hour kept. No farm metered or dispatched anything, and the runner filled `dispatch.parquet` with idle rows.
Farms rightly treated those hours as missing readings. The checker took them from the traces, although the history showed that they were never run.

So the earlier `--no-ticks` timings were of farms whose history never grew, and whose six ticks had no reading to report.

| change | `verify` on such a run |
|---|---|
| The checker leaves out readings of intervals that a farm was never stepped through | exit 5: all 72 draws hold exactly, and the 288 intervals are a gap |
| Farms take every step, and only the live loop is skipped | exit 0, with every promise judged (60 farms, four rounds, 2% silent) |

Both are kept. The second costs about 80 ms of a farm's CPU for each simulated hour, outside the time that the benchmark measures.
Setting P3 aside as unjudged would have been simpler, but the draws can be judged exactly.

## The last tick

A run's last tick follows every farm's last dispatch, so a history that was cut off there looks whole. `verify` therefore excuses a missing report
of that tick. It did so in silence, and still said "kept". Such a report is now a gap. A test shows that a report which is missing one tick earlier,
or which differs at the last tick, breaks P5. It failed at first: ticks' numbers run ahead of the clock, so the excuse had covered the last two.
