# A rise that every round had seen

Date: 2027-01-05. Area: cap-check.

**How it showed.** Sites with no battery drew 30 kW more from 10:00. Fifteen rounds saw it, and in the cheap hours 900 farms reached 109% of the cap. A creep of 6 kW a day reached 103%.
Found by an independent review of 2ad6c1b.

**Cause.** The last hour's miss was cut to three times the slot's event term, which is near 0 wherever some batteries can give way. And it added in quadrature, though a lasting miss is no chance.

**Fix.** Each farm replays a "today" under every candidate: its mean day, with demand as far above the usual as in the last hour. So the sum shows just what the
limits don't absorb, however small the batteries. That adds in full, in a sale and in the fallback too. A rise that is there only at night is in
[yesterday's own sum](a-weekly-peak.md). On 200 farms the first case now peaks at 96%.

A late milking looks like a rise, so after a shift of routine the next hour has less room than it needs. The old cut was there to save that.

**Tests.** `tests/limits/test_known_loads.py`, the cases of a rise. [The cost](what-is-known-adds-in-full.md).
