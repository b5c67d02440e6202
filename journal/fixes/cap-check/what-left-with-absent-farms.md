# What the sum had shown was forgotten when its farms left

Date: 2027-01-05. Area: cap-check.

**How it showed.** An independent check cut off the sites with no battery after ten rounds had seen their load rise. In a study of 150 farms the next cheap hours
reached 102.7% of the cap. With a weekly peak at those sites, and a busy night at the others after they had left, it was 103.8%. With batteries that are never full these were 108% and 112%,
and 103% where the sites had lost their readings instead.

**Cause.** Absent farms' highest days were taken to be the last whole sum less the present one, so any new high at the other farms wore that down. It was cut to
the absent farms' connections, and one that had lost its readings was not absent. The last hour's rise was not kept at all.

**Fix.** The check's state keeps a `Departure` for each group of farms whose readings left the sum in one round: what the sum of highest days, and the last hour's rise, lost then.
It stands until they are back, and is never more than their connections. A change at the other farms in that one round is still taken for theirs.

**Tests.** `tests/limits/test_known_loads.py`: the cases of farms that "have since" been cut off or lost their readings, and that of new highs.

**Cost.** By itself, within 1.1% of the saving either way in four studies of 96 rounds. The stored state gains a field with a default, so an older one is read.
