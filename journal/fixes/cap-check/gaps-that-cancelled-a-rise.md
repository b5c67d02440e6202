# Gaps in the readings cancelled today's rise

Date: 2027-01-06. Area: cap-check.

**How it showed.** Found by an independent check of [another fix](a-spike-that-cancelled-a-rise.md). Twelve farms of 60 had drawn 45 kW more for two hours, and went on.
On the six days before, they had no readings for 45 minutes of that last hour. With no meter the feeder drew 106% of its cap, and 112% with a rise of 25% on top.

**Cause.** An unsound reading is replaced by the worst sound one at its time of day, which was tonight's. Today's rise was the last hour less those earlier days, so it was taken off itself.
Its author found the converse while tracing that: a gap tonight is filled from the earlier days, and thinned the rise out.

**Fix.** A `Week` says which readings are sound. The rise is what was read of the last hour, less the earlier days' sound readings.
Where they have none, nothing says that the demand will fall, so it is compared with the lowest of the coming intervals ([since changed](a-gap-before-a-routine.md)). The history check does the same. As studies, the two nights now draw 88% and 93%.

**Cost.** None while the readings of that hour are sound on all days. If only one of tonight's was read, a false spike in it counts whole as the rise. A filled gap still counts as a day's demand, which the design event can bring late, and now the rise comes on top.
In the test's night the first three intervals draw 87% of the cap with three days' gaps and 76% with gaps on all, where a night with none draws 99%. The saving was not measured again.

**Not changed.** The rise that is kept for farms that leave, for a round with no sum and for the fallback is still taken from the filled week. Three nights on which such farms then left drew 96% at most. The other two uses were not tried.

**Test.** `test_gaps_in_the_last_hours_time_of_day_cancel_no_rise…` in `tests/limits/test_unseen_loads.py`: 107%, 115% and 115% before.
