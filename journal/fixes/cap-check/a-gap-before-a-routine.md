# A gap just before a routine cancelled today's rise

Date: 2027-01-06. Area: cap-check.

**How it showed.** Found by an independent check of [the fix for gaps](gaps-that-cancelled-a-rise.md). Twelve farms of 60 had no readings for the hour before milking on any earlier day.
Tonight they had drawn 50 kW more for two hours. With no meter, and a rise of 25% on top, the feeder drew 111.5% of its cap (RND-10).

**Cause.** With no earlier reading, the last hour was compared with the coming intervals. Milking made those as high, so the rise counted as nothing.

**Fix.** It is compared with the week's lowest demand. The history check does the same. That study now draws 88.5%.

**Cost.** None where an earlier day has a sound reading at that time. Elsewhere, as on a farm's first day with no history, its ordinary routine in the last hour counts as a rise too, which takes room from batteries. The saving was not measured.

**Test.** `tests/limits/test_todays_rise.py`.
