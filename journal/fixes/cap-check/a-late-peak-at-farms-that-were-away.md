# A late peak at farms that missed the last round

Date: 2027-01-06. Area: cap-check. Superseded by [a later entry](the-design-event-on-the-worst-day.md).

**How it showed.** Found by its author while tracing [random nights](random-nights.md). Sites with no battery had a weekly peak of 60 kW, missed the round before it, and were back for the next.
The peak came an hour late, with the design event's rise. With no meter, and batteries that are never full, the feeder drew 123 to 128% of its cap.

**Cause.** A sum holds single days only for the hours to come, so the check remembers the last hour's worst day from the sum before. That sum lacked those farms, and what was kept of them as absent was dropped on their return.

**Fix.** In the slots from which the design event can bring a routine late, the worst day also counts the [swing](a-reserve-that-built-up.md) that farms have added by joining the sum since, within their connections.
A peak of exactly a week ago is no longer in their swing, so what the sum was seen to lose as they left counts too. Those nights now draw 98 to 99%, and the random one 95%.

**Tests.** `tests/limits/test_late_peaks.py`.

**Cost.** None unless farms join the sum. Their own highest days then count together for an hour, as do the sum's noise and any new high at the others, up to the joiners' connections. In the random night that closed one slot.
In three-day studies of 60 farms, two of which were cut off every hour, two seeds saved 3,544 and 3,465 before this fix and [the two before it](a-reserve-that-built-up.md#cost), and 3,562 and 3,568 after, with no breach.
The sum is the same, and the stored state gains 384 bytes, in a field with a default.

Two cases were fixed later: [a feeder's first round](a-late-peak-in-a-first-round.md), and [a newcomer's peak of a week ago](a-newcomers-peak-of-a-week-ago.md), whose fix replaced the count of what was lost as farms left.

**Since replaced.** The sum now holds [each day's event](the-design-event-on-the-worst-day.md), late ones included, so this term and its cost are gone. The tests stay.
