# The updates showed a named farm's hourly draw

Date: 2027-01-05. Area: cap-check. Test: `tests/limits/test_reported_peaks.py`.

**How it showed.** An independent check read two things from `Update`s alone, with no sum.

- While a large new load ran, all six peaks rose by its last hour's mean: 71, 113, 85 and 141 kW were read as 72, 114, 87 and 139.
- The reward was exact, and its 24 hours moved on by an hour. In the dearest hours its change was that hour's draw less yesterday's, times public figures.

`benchmarks/privacy` had missed the second twice over. It fitted one slope to all prices, and the checks that it makes farms miss move a reward far more than a draw does.
It now also taps an undisturbed study, and fits each band of prices apart (`hours_from_scalars`).

**Fix, the reward.** Variance of those hours recovered by that attack, on 20 farms, for the median farm and the worst (seeds 0 and 3; 10 and 21 days). The last three rows were worked out from the recorded exact values.

| reward and violation | seed 0 | seed 3 |
|---|---|---|
| exact | 77%; 100% | 75%; 100% |
| rounded to 0.1 | 13%; 50% | 12%; 30% |
| **to 0.1, and the day's first is repeated until the next day** | 0%; 11% | 0%; 19% |
| not sent at all (the steps, and luck) | 0%; 11% | 0%; 16% |

So rounding alone was not enough. Run as it is now, seed 0 gave 0%; 8%. The day's score is kept in memory, so a restart gives one more sample.

**Fix, the peaks.** What a jump adds is rounded up to a power of 2, and the last day's highest rise is kept. Within a farm's connection, that load now reads 128, 128, 128, 256, and stays there after it ends.
No peak is lower than before. Rounding stops at the connection, so that no farm is named for it. Farms that never reported are guessed from the room that the others' peaks leave, so
that guess now goes by the peaks before any jump that the check has noted.

**Still open.** A load beyond the farm's listed connection is kept for a day too, but each new high shows to 10%: the load above, on the check's small farm, reads 74, 116, 116, 141, and stays there. Rounding that up as well was tried: it is reserved for in every round,
and 46% of the rounds were refused, where none had been. Correcting the listing ends it.

**A second independent attack** fitted ridge regression and nearest neighbours to all 14 figures of other farms' updates (16 synthetic farms, 9 days, one run), to guess an hour less the same hour
a week before. Ridge, the better, recovered 2% of the variance of demand for the median farm and 16% for the worst; of demand less solar, 11% and 24%. With the wrong farm's updates it
recovered at most 5%. The clearest clue is when a peak moves: in 6% of hours the last hour's peak did, and its direction then told whether that hour was above last week's in 86% of them. No reading was recovered.

**Tests.** `tests/limits/test_reported_peaks.py`, with the open case expected to fail; `tests/secagg/test_attacks.py`; `tests/limits/test_never_reported.py`.

**Cost.** Saving on 60 synthetic farms, one run each, over three days (spiky: seven):

| | before | after |
|---|---|---|
| ordinary | 4,198 | 4,192 |
| spiky; with meters | 4,647; 8,183 | 4,808; 8,207 |
| one farm jumps by 15% of the cap, and stays | 4,097 | 4,050 |
| it jumps by 20%, beyond its listing | 4,090 | 4,091 |
| it jumps by 15% for two hours | 4,173 | 3,984 |
| that, and it then misses eight rounds | 4,163 | 3,693 |

A large load of an hour or two is now reserved for, and has its `load_jumped` notice, for a day: the replicas must not learn that it has ended. Weights go by a score that is up to a day old.
The results page's fleets and 900 farms were not measured.
