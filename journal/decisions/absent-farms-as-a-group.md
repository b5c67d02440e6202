# Absent farms are reserved for as a group

Date: 2027-01-10. Area: live-loop. Test: `tests/limits/test_worst_days.py`.

**Problem.** Each absent farm counted at its own weekly peak, at every time of day. Farms peak at different times, so many of them came to far more than they had ever drawn together. The same bound stood for time that nothing measured, and was so costly that [time with both meters down was left out](time-that-nothing-measured.md), which could breach the cap.

**Design.** The fault model bounds eight or more absent farms by their own worst day, with the design rise. The check keeps the `days_kw` of its last three sums. The newest gives the worst day of all the farms in it. For farms that left together, it is an earlier sum less a later one. The live loop takes the lower of that and their declared peaks.

| what could make the difference too low | what is added |
|---|---|
| farms that joined between the two sums | their declared peaks |
| a farm that stays, and overstates its days | the largest connection that stays |
| a member that understated its days | its floor, since the guard covers the rest |
| the two sums' noise | three deviations of their difference. Each block is set once, since the lowest of many differences would pick out the noise |
| the block that was passing, whose values mix two days | it is left unknown, and set from the sums before and after |

One member at its connection is reserved for on top, beside the guard.

**Storage.** The head's format rose. Until all replicas are upgraded it is written under the old number. An old owner then drops the sums, which only brings back the declared peaks.

**Measured**, once each on seed 5, on a busy machine. With 200 dairy farms and no meter, three eighths cut off for a day and one eighth for three, the share of the optimum rose from 0.807 to 0.841, with no breach. Two meters got 0.886. At night the reserve fell from 67% of the cap to about 50%. A prototype had gained more, but it read the farms' own days, and kept nothing for a farm that overstates. That and the noise, with the rise on both, come to over a fifth of the cap here. On the real programs, 90 s with both meters down left 92% of the cap in use, where declared peaks had left 87%.

**Left.** When part of a group returns, the rest keep the whole group's figure. Farms that leave fewer than eight at a time form no group.
