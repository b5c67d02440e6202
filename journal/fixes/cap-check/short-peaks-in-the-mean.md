# Short peaks were left out of the week's mean

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_missing_readings.py`.

**How it showed.** Found by an independent check of the caps. Ten farms drew 150 kW for 45 minutes on six days of seven. The true mean was 1,321 kW under a cap of 900. The check showed 289 kW, and awarded charging at that time.

**Cause.** The spike filter replaced those readings. They were [put back in the single days](a-short-weekly-peak.md), but not in the mean, the bids or the declared peaks, so that a false spike could refuse no round.

**Fix.** Every summed and declared value goes by `possible_demand_kw`. A spike beyond the farm's listing counts too if it comes at the same time on two days, since the listing may be wrong. Asking for most days was tried first, and missed a peak on three. Plans still go without spikes.

**Tests.** Those on short peaks in `tests/limits/test_missing_readings.py`.

**Cost.** One false spike within the connection adds a seventh of itself to its quarter-hour, for a week. One large false reading on every meter can so refuse all rounds for a week, and a glitch of any size counts if it comes at the same time twice.
