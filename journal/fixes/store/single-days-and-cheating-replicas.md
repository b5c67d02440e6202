# Cheating replicas read single days from the sum (open)

Date: 2027-01-05. Area: store. Test: `tests/secagg/test_cheating_replicas.py`.

**How it showed.** An independent check pointed [the known attack](../../decisions/cheating-replicas.md) at the sum's new section, each day's draw in the coming six intervals.
A round gives 180 looks at each of 42 readings: six checks, three sets of farms and ten candidates. The least of them has next to no noise.
On a middling farm of 40, over 24 rounds and one seed, that read its whole last week:

| noise | error in a reading | day-to-day variance recovered |
|---|---|---|
| 200 kW | 1.2 kW | 94% |
| 22.5 kW | 0.14 kW | 99.9% |
| 200 kW, with only three candidates | 3.8 kW | 63% |

From the weekly mean alone, an earlier run on another farm had recovered 20% after a day, and 80% after a month. Replicas that only look [gain much less](../cap-check/what-is-known-adds-in-full.md#privacy).

**Cause.** The check needs each day's sum, to see a weekly peak. Every value in a sum has noise of its own.

**Tried.** The last row is what allowing no more candidates than the default rule uses would leave. It doesn't hide the readings, so it was not built.
Taking the days out brings back a breach of the cap.

**Test.** In `tests/secagg/test_cheating_replicas.py`, expected to fail.
