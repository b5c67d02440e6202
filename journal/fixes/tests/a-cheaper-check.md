# A cheaper form of the repaired check

Date: 2027-01-05. Area: tests. Test: `tests/protocol/test_first_round.py`.

[The repairs](../../measurements/what-the-fixes-cost.md) cost 900 dairy farms 0.059 of the optimum, and small feeders far more. This is the second try.

## Where the room goes

Means over the hours in which batteries charged against the limit, as parts of the cap, in studies on seed 0.

| | summed | seen | event | spread | one-off | the sum's mean noise |
|---|---|---|---|---|---|---|
| `window`, 900 farms | 0.946 | 0.007 | 0.034 | 0.003 | 0.020 | 0.004 |
| `window`, 200 farms | 0.826 | 0.026 | 0.109 | 0.011 | 0.058 | 0.015 |
| 30 homes | 0.663 | 0.058 | 0.152 | 0.076 | 0.120 | 0.015 |
| `winter`, the sale | 0.949 | 0.050 | | | | 0.015 |
| `january`, the sale | 0.950 | 0.043 | | 0.001 | 0.001 | 0.015 |

- **The noise counts several times.** The check takes the highest of seven noisy days, of nine shifts, and of nine slots' worst days. With exact sums, 200 dairy farms would have a quarter more room.
- **900 farms lose the quarter-hours after milking.** At 20:30, a late milking on the week's worst day, 28% higher, leaves nothing under the cap. 2ad6c1b charged 0.36 of the cap then.
- **With meters, the loss is the worst day in the sale.** Without that term `january` saved 7% more, and `winter`'s first week 9%, which is about all that they lost. But P3 asks that each day of the traces fit, whatever the signal would do, so it stays.

## What changed

1. **One shift.** The event added the worst shift of the mean day to the worst shift of the worst day, though one might be late and the other early. Now each shift has its own total, and the highest counts.
2. **Less noise in the worst day that is moved.** It is read from the mean of the search's two near candidates, which hold the same days with other noise. Nothing is taken off, so a real peak counts in full.

The bounds that `verify` checks are as they were. The first test of this found [a breach](../cap-check/a-late-routine-lowers-its-own-mean.md), whose fix takes back some of the gain.

3. **The search's far point is at least ten times the noise below the first.** Under a cut to a third of the cap, the noise is three times as large a part of it. All three points then often failed,
   which closes a slot. The test of such a cut had passed only on its own seed: the evening kept 38 to 55% of its charging on five seeds, where it asks for half. With 1 and 2 it kept 40 to 69%, and now 50 to 62%.
4. **A feeder's first search allows for the one-off.** It started from the peaks alone, so on a small feeder even its far point was near the cap, and noise closed slots: 40 of 96 on 8 farms with room to spare,
   and one on 12. None is closed now.

## What was tried

In a model with the real check, noisy sums, and batteries that are never full, for 12 days on one seed. The figures are the mean charging in cheap hours, as a part of the cap; the noise moves them by about 0.004.
In brackets is the part of those hours in which a shock (a quarter more; on time, late or early) would breach, where there were any. Figures with a star are of five days.

| form | 900 farms | 200 farms | 269 homes | 29 factories | 30 homes |
|---|---|---|---|---|---|
| before | 0.437 | 0.285 | 0.140 | 0.116 (0.9%) | 0.029 |
| that, if sums were exact | 0.456* | 0.356 | 0.198 (3.1%) | 0.147 (0.9%) | 0.043 |
| 1 alone | 0.440* | 0.296 | 0.157 | 0.118 (0.9%) | 0.031 |
| 2 alone | 0.439* | 0.300 | 0.157 | 0.122 | 0.031 |
| 1 and 2 | 0.443 | 0.307 | 0.166 | 0.124 | 0.032 |
| **1 and 2, and the fix for late routines** | 0.441 | 0.302 | 0.160 | 0.118 (0.9%) | 0.032 |
| the worst day is not moved: a weekly peak that comes early breaches | 0.449* | 0.312 | 0.186 (1.3%) | 0.185 (2.8%) | 0.033 |
| 1 and 2, and the noise in what was seen goes towards the event: too little for its code | 0.443* | 0.311 | 0.167 (0.6%) | 0.124 (0.9%) | 0.033 |
| 1 and 2, with the near candidates 0.06 apart: they no longer share an event, so it is counted too low | 0.446 | 0.314 | 0.169 | 0.125 (0.9%) | 0.032 |
| the form that was kept, with a search that climbs more carefully | 0.443 | 0.301 | 0.159 | 0.119 | 0.029 |

Letting farms back off by the event's own rise gave 900 farms 0.455, against 0.440, in seven days. But [smaller events then breach](../cap-check/events-smaller-than-the-design-event.md), and the sum has no room to hold both.

## In whole studies

One run each, on seed 0. None has a breach.

| | before | after |
|---|---|---|
| `window`, 900 farms, share of the optimum; with 1 and 2, before the sum held more days | 0.817 | 0.821 |
| `window`, 200 farms; with 1 to 3, and those days | 0.722 | 0.738 |
| saving of the 48 farms of `test_long_silence.py`, with no outage; 1 to 3, on three seeds | 18,926 to 19,197 | 19,335 to 19,454 |
| the part of their saving that those which still hear keep in its outage | 0.921 to 0.936 | 0.918 to 0.930 |

**So 900 farms still lose 0.055, where 0.05 was the aim**, and no metered case gained. With bids that absorb all of a rise in load, not three quarters, `january meter` saved 8,174 against 8,298.
In the outage the rest save no less than before, but the calm week gained more. That test's floor of 0.92 is now within the noise, which its seed fixes.

**Tests.** `tests/limits/test_one_shift.py`, `tests/protocol/test_first_round.py`, and the deep cap in `tests/hard_fleets/test_load_jumps.py`.
