# A rise that farms took for spikes

Date: 2027-01-06. Area: cap-check.

**How it showed.** Found by its author while tracing random nights after [another fix](the-design-event-on-the-worst-day.md). For two hours before a round, 40 sites of 200 drew about five times their usual load, with a dip in every hour.
It went on, and with no meter, and batteries that are never full, the feeder drew 123% of its cap.

**Cause.** A run of up to three readings over three times a farm's ordinary peak is taken for a spike, and replaced. The last hour's rise was read from the replaced readings, so a rise that hovers about that level was mostly left out of today.

**Fix.** Today's rise counts the spikes that the connection could have carried, as [single days do](a-short-weekly-peak.md). That night now draws 96%. Counting those of the earlier days too [was a bug](a-spike-that-cancelled-a-rise.md).

**Cost.** One false reading adds a quarter of itself to today for one round. The saving was measured [with the other fix](the-design-event-on-the-worst-day.md#cost).

**Test.** `test_a_rise_that_a_round_has_seen_and_that_farms_take_for_spikes` in `tests/limits/test_unseen_loads.py`.
