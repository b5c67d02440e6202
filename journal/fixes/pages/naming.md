# Who is named, and who only raises an alarm

Date: 2027-01-05. Area: pages.

**The problem.** The evidence had two lists: `suspects`, for bad messages, and `named`, for failed proofs. The operator saw only
the first, with no reason, and the runbook said to revoke those on it. An independent check had got six honest farms onto it in two days.

**One list, each with its reason.** A name must mean that the farm is at fault, so each way onto the list was read for what an honest farm can send.

| way | can an honest farm? |
|---|---|
| a failed proof, or seeds that don't open | it could. Asked two different checks under one number, it repeated its first draw, which fails the second's proof. It now stays silent |
| an update that is not finite | it could, if its model gave NaN, as the planner does from an unknown state of charge. The live loop filters that reading, but a model may be anyone's. It now sends no step |
| unreadable, oversized or unasked for | no way found. A keeper's answer to a past attempt is ignored, and a late or repeated message is only counted |

Both have tests that failed before. In a study of 40 farms and 12 rounds, with each link fault at 30%, only the farm that sent garbage was named.

**Peaks beyond the connection.** The first design named such a farm. But a roster with too small a connection looks the same, and
is the more dangerous case: the farm's draw is clipped, and the check misses the rest. So it is an alarm that points at the roster.
It is kept in the check's state, or it would vanish in each round that the farm is late for. The cost is that any farm can page the operator,
as it already could with a jump in its peaks.

**The alert** used to wait 90 minutes, because one bad message proved little. A name is now proof, and `status` shows only the last round, so it fires at once.

Not tried: barring a named farm for some rounds. It is left out in the same round anyway, so barring would only prolong the reserve.
