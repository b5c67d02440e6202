# The reserve built up while a feeder was rolled out

Date: 2027-01-06. Area: cap-check.

**How it showed.** An independent check measured what [the fix for spikes that newcomers hid](spikes-that-newcomers-hid.md) had cost. With one farm joining in every round and six missing it, all charging stopped on a feeder at 28% of its cap.
Its author found the same while tracing it, with one farm joining and another cut off for good in every round.

**Cause.** Farms that leave are charged with all that those joining in that round can hide, and only connections bounded that. Each newcomer added its connection, and a group that came back handed all of it on.

**Fix.** The sum already holds a better bound. Its **swing** is its farms' own highest demands less their mean demand. No farm's swing is negative, so any of them have at most the whole swing above their peaks, spikes included.

- Farms that leave are charged with no more than the last sum's swing and their own peaks.
- Departures whose farms were once all in the same sum form a `Cohort`, and share that bound. A farm that was not in that sum starts another, since its spikes may have hidden the first's.
- A fall in the swing counts as seen, as a fall in the sum does. So farms that join no longer hide spikes by their ordinary load, which [lost them once their group split](farms-that-come-and-go.md#still-open).

| 200 farms at 28% of the cap, with connections of 900 kW; the draw, after 12 rounds | before | after | with no newcomer after the second round |
|---|---|---|---|
| One joins in every round, and six miss it | 28%: no charging | 72% | 72% |
| One joins in every round, and another is cut off for good | 28%: no charging | 72% | 92% |
| One joins in every round, 3% leave, and half of those away come back (16 rounds) | 56% | 66% | 70% |
| Taken by one farm that leaves beside 100 newcomers, with steadier loads | 265 kW | 131 kW | |
| Spikes that 150 farms' return hid, with one of their group back, in the design event | 109% | 98% | |

**Tests.** `tests/limits/test_farms_that_come_and_go.py`, and the last in `tests/limits/test_newcomers_hide_a_departure.py`.

## Cost

The sum is the same. The stored state gains four bytes a farm and 384 a cohort while some are away, and 384 for the swing, in fields with defaults. In the round after an older state, the whole sum of highest demands stands for its swing.
A whole swing can still be reserved for a few farms, within their connections: 17% of the cap in the table's first rows.
With this fix and [that for a late routine](../tests/a-short-routine-that-is-late.md), 30 measured homes saved 381 where they had saved 373, and 1,133 with a meter both times (one run each).
