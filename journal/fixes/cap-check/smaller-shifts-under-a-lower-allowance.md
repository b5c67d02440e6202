# A smaller shift under a lower allowance

Date: 2027-01-05. Area: cap-check.

**How it shows.** In an independent check, 80 farms of 200, all with batteries, ran 46 kW more for a quarter of an hour every night. One night that came half an hour early, with the design event's rise.
With no meter, and batteries that are never full, the feeder drew 106% of its cap. With 42 kW it drew 103%, and 97% if the routine was a whole hour early.

**Cause.** The sum held the shifts between none and the whole only under the first candidate, and the check took what they add there for every candidate.
But a lower allowance absorbs less of the routine, so it adds more. Here the first two candidates failed, and the allowance was raised from [the search's far point](../tests/a-cheaper-check.md).

**What was tried.** No lower candidate draws more than the first, so counting the first's whole draw for each is sound, and held the cap. But the far point then fails wherever the first does:
after a rise of a tenth of the cap, a feeder at 38% could not charge at all.

**Fix.** The sum holds every shift under the search's two lower points, and a candidate is bounded only from a point's own draw. It is part of [each day's event](the-design-event-on-the-worst-day.md), which has the cost.

**Test.** `test_one_at_farms_with_batteries_that_moves_by_less_than_the_whole_shift` in `tests/limits/test_short_routines.py`.
