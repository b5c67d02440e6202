# One farm that lies within its ranges

Date: 2027-01-05. Area: export. Test: `tests/hostile/test_one_liar.py`.

P7 says that no one farm can stop a feeder's rounds, or move a sum by more than its connection. One could do both, and was never named.
Found by an independent review of 2ad6c1b.

## Every round refused

**How it showed.** The largest of 10 farms proved a full export under the closed candidate, and 24 rounds of 24 were refused as implausible.

**Cause.** The last test of `implausible_sum`, that the load is far below the reported peaks, was the only one that allowed for no liar.

**Fix.** It now allows the net load one farm's connection, and leaves the largest reported peak out. So that a sum of zeros is still refused
where connections are wide, it also looks at the summed demand, which no farm can take below the others'. None of the 24 is refused.

## All charging closed

**How it showed.** A farm with a connection of 368 kW proved its highest variance, and the saving of 30 farms fell from 2,683 to 693.

**Cause.** The range ended at 2/7 of (import + export)², and the margin takes 3.5 deviations: 3.7 times the connection.

**Fix.** It ends at (`import_kw` / 3.5)². The same lie now leaves 2,537, where claiming the whole connection in every slot leaves 2,493.

**Cost.** The honest saving is 2,682. An honest farm whose draw differs from day to day by more than that is counted at it, so its own
spread is its whole connection, which is all that it can draw. Many such farms together are counted too low. Of the half-hours of 200 synthetic
farms' loads, 0.01% are cut, and 0.11% with spiky loads. On 100 farms that all switch 70 kW of an 85 kW connection at random, the spread
fell from 799 to 613 kW, and the peak rose from 74% to 77% of the cap, with no breach.
The step of a variance has changed, so farms and replicas must be upgraded together.

**Tests.** `tests/hostile/test_one_liar.py`.

## Several lies at once

**Still open.** A farm with a connection of 50 kW proves no draw on its mean day, and its highest on each day, in the design event and as its variance. On 12 farms the reserve and margin grew by 117 kW.

**What was tried.** The mean must be that of the seven days, so the check took the higher of the two. The growth fell to 64 kW, and to 66 kW if the farm lied about one day only, where the test allows 64.
Some of that fall is only moved into the summed draw. It was not kept: it works only for the coming 90 minutes, and raises honest sums by their noise.

**Why the inequality can't end it.** The same sums could come from three honest farms: one with a weekly peak, one whose routine may move, and one that switches at random. For them the terms must add.
Only a proof of one value against another could tell them from one liar. A false variance alone adds 1.16 connections, since the design event raises the spread. Ending its range sooner would count honest farms that switch too low.
