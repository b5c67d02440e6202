# A trial on members' meter files, and a year's estimate

Date: 2027-01-05. Area: inputs.

**The problem.** `study` needed `traces.parquet`, which no command built, and the report said nothing of a year or of payback.
The importer and its rule for shares are ported from the work that was set aside at 6964fc6, onto the reader that `farm import` uses.

**A meter at the grid connection** shows no demand while the farm exports, and a controller takes that for a dead meter. The set-aside work measured
this on 24 farms, under the earlier design: 979 EUR with import as demand and export as solar, against 1,813 on the true traces. Adding any part of the
export to both gave 1,803 to 1,807. The import adds half. That was not measured again.

## The year

The estimate is the mean day after the first, whose half-full batteries are free. A confidence interval on that mean was considered and not built: days
are not independent, and it would shrink towards nothing while seasons stayed unknown. The range is a year of the worst day, and one of the best.

As a check, the first five days of three studies of 14 days were set against their other nine, both scaled to a year. Seed 0, meters, mixed tariffs:

| | estimate, thousands | range | the other nine days | farms within their own range |
|---|---|---|---|---|
| cheap evening window, 50 farms | 239 | 228 to 251 | 262 | 31 of 40 |
| the same, 200 farms | 1,086 | 1,032 to 1,112 | 1,172 | 107 of 151 |
| measured homes in autumn | 540 | 422 to 646 | 602 | 187 of 220 |

The guess that so crude a range would be too wide was wrong: two of three totals were above it. All three estimates were 7 to 10% low.
Early days may save less because the farms are still learning; that was not tested. The manual says to use two weeks.

**Payback** is by the fall in bills. The saving has wear taken off, and wear is the battery's price again, so using it would count that twice.

**What meters would add** is the rise in the optimum when the live sum's reserves are freed. On the 24 farms of `examples/meter_files.py` that gave 28,400 EUR
a year. Studying them with and without meters gave 183,000 against 159,000, so 24,000.

## The report on a phone

Plots scrolled sideways, with no hint. Each is now drawn twice, and the style sheet shows one. The page still has no script.
At first the narrow plots' dates ran into each other, which no test saw and a screenshot did.
