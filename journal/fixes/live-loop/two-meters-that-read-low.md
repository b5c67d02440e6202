# Two meters that read low together

Date: 2027-01-05. Area: live-loop. Test: `tests/live_loop/test_bad_meters.py`.

**This bug is open.** If both of a feeder's meters read 15% low while load is 30% above its week, the test plant is held at 115% of the cap until a round finds it.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

## Why nothing in the live loop can hold the cap

Take a feeder whose meters both read 0.85 of the truth, and another with sound meters, 0.85 of the load, and batteries that use 0.85 of what they are given.
Both give the same readings under the same signals, so any loop sends them the same levels. A loop that lets the second draw over 85% of its cap takes the
first over its own. The same holds for any gain. `test_two_meters_that_read_low_together_give_the_readings_of_sound_ones…` runs the pair.

So it takes another measurement. The farms' sum is one, and comes once a round. Or the loop must treat every feeder as the worst that it could be, which is what the firm allowance does.

## What was tried

| attempt | result |
|---|---|
| doubt a meter after a sudden fall | It missed most faults, and locked sound meters out: see [two meters](../../decisions/two-meters.md) |
| release bold only as far as the readings show it used, plus 10% of the cap | Held the plant at 98% for half, a lost phase and reversed, but 15% low stayed at 115%. With sound meters, 60 spiky farms saved 2,033 and not 2,719 |
| the same, plus 25% | Held half and reversed only, and saved 2,214 |

Each is one run. Neither of the last two was kept: they cost every metered feeder a fifth of its saving or more, and leave the breach.

## What did get better

The studies of a cold day with both meters at half or reversed each had one breach, which their test had been changed to allow. Since the check adds
[what is known in full](../cap-check/what-is-known-adds-in-full.md) they have none, and the test allows none again. That holds only while load stays near what was checked.
The rounds also [find a small error sooner](../cap-check/pooling-the-hourly-comparison.md).

**Test.** `test_two_meters_that_read_low_together_cause_no_breach`, in `tests/live_loop/test_bad_meters.py`, is expected to fail.
