# The design event was not laid on a weekly peak

Date: 2027-01-05. Area: cap-check.

**How it showed.** An independent check had a weekly peak come an hour early, which is within the design event: 109% of the cap in a study of 150 farms. With batteries that are never full, the event's rise
on a weekly peak gave 106% at absent farms and 105% in the fallback, and a sale of bids was 101% of the cap on that peak alone.

**Cause.** The event's shift moved only the week's mean. For absent farms and the fallback, the highest day was counted only beyond the event, so the two were never on top of each other.
A sale drops the event, and lost that part of the highest day with it.

**Fix.** Absent farms' highest day counts as seen in full, and the event raises and moves it, as it does in the fallback. For checked farms, the event holds the worst day of any slot within
the shift, less the spread, which is there for such differences.

**Also tried.** Counting the moved day as seen cost 30 homes 14% of their saving. Moving only days that chance doesn't explain made the term jump from round to round,
and cost farms beside an outage up to 11%.

**Tests.** `tests/limits/test_known_loads.py`: the design event on a weekly peak, at absent farms and in the fallback; one that comes an hour early; and a sale with one at absent farms.

**Cost.** Savings with this and [the other fix](what-left-with-absent-farms.md), one run each, on seed 3. None has a breach.

| | before | now |
|---|---|---|
| 30 homes, 96 rounds | 595 | 557 |
| `window`, 200 farms, 96 rounds | 12,137 | 11,964 |
| the 48 farms of `test_long_silence.py`, with no outage (seed 1) | 19,294 | 18,926 |
