# Events smaller than the design event

Date: 2027-01-05. Area: cap-check.

**How it showed.** It was a known issue that no run had shown. On 200 farms, a short load that came half an hour late took the feeder to 107% of its cap, and a late routine with no rise in demand to 104%.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** Only shifts of a whole hour were replayed, and two of the three in a round. And the event's rise made farms with batteries back off, which offset the others' load; with no rise, they don't.

**Fix.** For the coming 90 minutes, the sum holds the first candidate's event with nine shifts, so every quarter-hour of the default hour, from a feeder's first round. No candidate's event counts as less than the
worst of those. With a `design_shift_h` over 1, they are up to half an hour apart. In the replay a farm backs off only as it would with no rise, which bounds every smaller rise.

**Cost.** 54 more values in the sum. In a model, the room to charge in cheap hours fell from 0.339 of the cap to 0.336 on 200 dairy farms, and from 0.189 to 0.165 on 269 homes.
Taking no credit at all for backing off cost the dairy farms 0.016, and is not needed for the bound.

**Tests.** The two cases of a routine that moves or is late, in `tests/limits/test_known_loads.py`.
