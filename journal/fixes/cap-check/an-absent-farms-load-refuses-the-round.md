# A version was published over the cap, since the load was one absent farm's

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_over_listing.py`.

**How it showed.** Found by an independent reading of the tests. One had been changed to require a published round, although an absent farm's declared load put the feeder over its cap.

**Cause.** [One farm's word](../../decisions/one-farms-word.md) was left out of the refusal, which put P7 before P3.

**Fix.** That exception is deleted, with the peaks that the state kept for it. All declared load counts, and load beyond a listing names its farm.

**Tests.** `tests/limits/test_over_listing.py`.

**Cost.** The bug below now also takes an absent farm. On 30 measured sites with hostile farms, 86% of rounds published where all had, and the saving fell from 0.668 of the optimum to 0.594.
With no hostile farm it went from 0.728 to 0.725, and with meters from 0.916 to 0.917. Those are single runs with all of this release's fixes, and [that loss had another cause](../live-loop/a-cheat-that-stopped-all-charging.md).

All of those refusals are this bug's. On another seed, 48 of 336 rounds were refused: just the 48 in which one farm declared false peaks, such as 994 kW on a connection of 261. No round was refused for the three other hostile farms.

## Still open: one farm can stop a feeder's rounds

A meter that gives W for kW declares load far beyond its connection. Rounds are refused, and nothing charges, until `lowmere farms overrule`. That breaks P7, and has no fix.
Take that farm, and another that truly draws as much and is listed too low. They send the same bytes. P3 requires a refusal for the second, and P7 forbids one for the first, so any rule breaks one of them.
P3 is the co-op's own promise, and wins. Two feeder meters could tell the two apart, but a feeder need have none, and that was not built.
`test_a_meter_that_gives_watts_for_kilowatts_stops_no_round` is expected to fail.
