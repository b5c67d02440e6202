# A spike on an earlier day cancelled today's rise

Date: 2027-01-06. Area: cap-check.

**How it showed.** Found by an independent check of [the fix that caused it](a-rise-that-was-taken-for-spikes.md). Twelve farms of 60 had drawn 30 kW more for two hours, and went on.
Four days earlier they had a spike of 240 kW in the hour before the round. With no meter and no fault, the feeder drew 103% of its cap, and 108% with a rise of 25% on top.

**Cause.** Today's rise is the last hour less the same hour of the six days before. That fix counted possible spikes on both sides, so each earlier one took a 24th of itself off today.

**Fix.** Spikes count only in the last hour, in the farm's sum and in the history check. As studies, those two nights now draw 92% and 97%. What replaces a spike [could still cancel part of a rise](gaps-that-cancelled-a-rise.md), which is fixed too.

**Cost.** A spike that comes in that hour on every day counts as a rise, by a quarter of each reading. The saving was not measured again.

**Test.** `test_a_spike_on_an_earlier_day_cancels_no_rise_that_a_round_has_seen` in `tests/limits/test_unseen_loads.py`: 108% before.
