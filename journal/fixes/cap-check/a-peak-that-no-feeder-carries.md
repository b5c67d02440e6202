# One false quarter-hour on every meter refused a week of rounds

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_impossible_peaks.py`.

**The problem.** Since [short peaks count in the mean](short-peaks-in-the-mean.md), a spike within the connections on every meter refused all rounds for a week. Two tests that had required published rounds had been changed to require refusals.

| option | result |
|---|---|
| Leave a spike out of the mean if it came only once | Not built. A true weekly peak would then be published over the cap, against P3 |
| Compare with the live loop's record | Not built. It has none of imported days, and a live sum reads the same meters |
| Drop what the sum proves impossible | Chosen |

**Fix.** Seven times the mean, less the other six days' peaks, is the least that the worst day drew in that quarter-hour. If that is over five times the cap, plus one connection for a liar, it can't be true. The other days' peaks then stand for the mean of that quarter-hour alone. The fallback allowance stays closed around it, and a notice says so.
Both tests have their old assertions again. Their spikes are 16 and about 100 times the cap as read.

**Still open.** A false peak that the feeder could have carried sends the same bytes as a true one. If it lifts the mean over the cap, rounds are refused until it is a week old or the true readings are imported. Other quarter-hours are still sold.
