# A lone replica's restart needed a new deal of pads

Date: 2027-01-10. Area: live sum. Test: `tests/secagg/test_live_takeover.py`.

**How it showed.** [An independent check of the signal's path](../../measurements/check-of-wire-fixes.md) restarted a lone replica four times. Batteries stopped for 3 to 8 s each time, which 0.7.0 had done once in four.

**Cause.** A new owner [inherits an epoch only if it knows which ticks were asked about](ticks-guessed-by-time.md). Only relays knew that, and a lone replica's relay forgets it at each restart.

**Fix.** A lone replica also reserves each tick in the store, a tick ahead, so that none waits for a write. The record's `context` shows that its writer did so, which needs no new field. So a record of 0.7.0's matches no longer, and is followed by one deal.
The new owner never asks about the tick that is running, in case the store has come back on an older disk. It brings the next one forward instead.

**Cost.** A lone replica writes one more record for each feeder and tick, of about 10 bytes a farm. Its signals stop if the store takes no write for two ticks.

**Measured.** 120 farms on a real lone replica, whose relay and worker were killed together four times, in one run each. Before, each kill was followed by a deal, and the median farm's longest gap was 22 s. Now there was no deal, and it was 14.6 s. One feeder of four once missed its early tick, and had a gap of 23 s.
