# A short weekly peak was taken for a fault of every meter

Date: 2027-01-05. Area: cap-check.

**How it showed.** Sites with no battery ran 40 kW more for half an hour, once a week. That is over three times their ordinary peaks, so no sum held it, and the cap was breached each week.
Found by an independent check.

**Cause.** A farm [replaces a spike](../live-loop/dirty-meters.md) of under an hour by its highest sound reading. It can't know that others had the same one.

**Fix.** A farm keeps what it replaced. If its connection, battery and sun could have supplied that reading, it counts in the single days, in the farm's highest demand, in the bids, and in [the design event](a-short-routine-that-moves.md).
So only the sum decides whether it matters: spikes on different days don't add up, and shared ones do. It stays out of the candidates' means, the baseline and the reported peaks, which a closed slot
is judged by, so a false spike refuses no round. An impossible reading is still dropped.

**Tests.** The four on a short peak in `tests/limits/test_known_loads.py`, and one on false spikes. `lowmere verify` works the same values out from the traces.

**Cost.** A false reading within the connection is reserved for as a real one, for a week. On every meter at once it closes its slot, and those from which the design event's shift reaches it.
Four days of 30 measured homes saved 523 before and after (one run each). Single days now show the spikes too.
Reported peaks don't, so farms that leave [just as others are first summed](farms-that-leave-as-others-are-first-summed.md) [can't be bounded by those](spikes-that-newcomers-hid.md).
