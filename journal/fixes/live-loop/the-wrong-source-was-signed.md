# Meters' readings were signed as the sum of farms

Date: 2027-01-10. Area: live-loop. Test: `tests/coordinator/test_standing_records.py`.

**How it showed.** In an independent check of the history and the proof, a meter was revoked in mid quarter-hour. The row said `sum of farms`, though no farm had joined.

**Cause.** The source was that in force when the quarter-hour was filed.

**Fix.** Each reading's source is noted with it. A quarter-hour with both says `feeder meters and sum of farms`.

**Cost.** 0.7.0 calls such a row `sum of farms`. During an upgrade, that month's proof needs a majority that run one release.
