# The hourly comparison was slow to find a real error, and quick to find a false one

Date: 2027-01-05. Area: cap-check.

## How it showed

- With 45 of 900 farms absent, meters that both read 10% low were told after up to 13 hours, and released too much meanwhile. The test's 3 hours had been made 24.
- Sound meters on a feeder of factories were said, for a few rounds, to read 5% low.

The first was found by an independent review of 2ad6c1b. The second was a known issue then, which that review listed as a bug.

## Cause

Each hour was judged alone, against five standard deviations of the sum's noise. An error just inside that was left to a slow fit, however many hours agreed on it.
And the noise is exponential, so one hour in some thousands is beyond that. The factories' draw is low for most of the day, where such an hour is a large part
of the reading, and later hours are slow to undo it. Three studies of factories did not show the alarm. Their hours, replayed with fresh noise, showed it three
times in 38,000, each time after such an hour.

## Fix

The last four comparisons are also judged together, against the scale that held when they began. An error is taken whole only beyond the noise's true tail, at odds
of 1 in 100,000. One hour that is beyond the old slack still scales the readings up at once, but for that round alone and with no alarm.

| | before | now |
|---|---|---|
| the 10% error, of 40 seeds: told within 3 hours; within 4; the slowest | 23; 27; 13 hours | 33; 39; 7 hours |
| false alarms in the factories' replayed hours | 3 in 38,000 | 0 in 65,000 |
| hours with a false alarm, of 7,200 on 900 synthetic farms | 2 | 0 |

## Cost

On a feeder under 13 MW, an error of 4.75 to 6.6% of the cap is corrected as soon as before, but told an hour or two later. The check's stored state has two more fields, with defaults.

## Tests

In `tests/live_loop/test_reconciliation.py`: `test_an_error_that_other_load_would_hide…`, with its 3 hours, and `test_one_hours_unlucky_noise…`.

## Still open

The 3 hours hold on that test's seed, but not on all. The error is about 6.2% of the cap. Absent farms can explain 2% and three hours' noise 3.5%, and
the other load, learned from the same noisy sum, can be 2% too low. Three changes were tried on 100 seeds. False alarms were counted over 3,120 hours with sound meters, in most of which the absent farms drew nothing.

| change | told within 3 hours | the slowest | hours with a false alarm |
|---|---|---|---|
| none | 87 | 8 hours | 0 |
| learn the other load from the middle of the absent farms' range | 86 | 8 hours | 0 |
| accuse at 3 standard deviations, where it is 4.25 | 97 | 6 hours | 1 |
| take absent farms to draw no less than the others | 100 | 3 hours | 1,540 |

None was kept: each gain brings back the false alarms. `test_such_an_error_is_told_as_soon…` shows it, and is expected to fail.
