# A short routine that was late lowered its own mean

Date: 2027-01-05. Area: tests.

**How it showed.** In an independent check, sites with no battery ran 100 kW more for a quarter of an hour every night, shortly before a round. One night that came an hour late, with the design event's rise.
With no meter, and batteries that are never full, the feeder drew 106% of its cap.

**Cause.** A late shift reaches back before each day of the week. Nothing precedes the oldest day, so the newest readings stood in, and they lack a routine that is late. The event moved only six sevenths of it.
[The last hour's shortfall](../cap-check/a-late-routine-lowers-its-own-mean.md) was to make that up. But it is a mean over the hour, and has no spikes, which is what farms take the routine for.

**Fix.** There, the event is the mean of the six days that have such readings. The shortfall is no longer added, and `lowmere verify` replays the same six days.

**Test.** `test_one_that_was_due_before_the_round_began` in `tests/limits/test_short_routines.py`.

**Cost.** The sum has the same values, and those six days' readings were in the round before's, each by itself. [The saving](../cap-check/a-reserve-that-built-up.md#cost) was measured with the next fix.

## Why an earlier trial failed a test

It counted no less than the other six days' mean, and the evening of `test_a_deep_cap_on_a_roomy_feeder…` then kept 48% of its charging, where the test asks for half. That was the sum's noise.
It is drawn from a digest of the check, so any change to one allowance draws all later noise afresh. On that feeder of 1,200 kW it moves a candidate's total by about 120 kW, and decides whether a slot opens.
Leaving out the newest day moves the late routines' mean that evening by under 14 kW, either way.

| that evening's part | the test's own seed | mean of ten seeds | range |
|---|---|---|---|
| before | 57% | 59% | 55 to 65% |
| the trial | 48% | 54% | 48 to 69% |
| the fix | 60% | 55% | 42 to 61% |

The test is unchanged, and passes. But another change to the sum can fail it by chance.
