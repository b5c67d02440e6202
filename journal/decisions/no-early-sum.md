# Farms go on evaluating the merged policy

Date: 2027-01-10. Area: cap-check.

**The idea.** Only 156 of the 366 values in a farm's share depend on the merged parameters, and the cap rests on none of them. So the secure sum could start when the
round opens, with bids that the running version planned. Nearly nothing would then be left to do after the deadline.

**What a prototype measured.** It was made by an independent review of 7c100eed, on a shared machine. The figures are the review's, and were not repeated.

| after the deadline | p99 today | with an early sum |
|---|---|---|
| 900 farms | 1.70 s | 0.61 s |
| 900 farms on modelled rural lines, 0.5% silent | 3.45 s | 0.98 s |
| 10,000 farms | 22, 29 s | 6.3 s |

The saving moved by 0.2% or less on three fleets. On starved cores the early sum outlasted its window in two of three rounds, and with today's short wait it dropped 505 reconnecting farms of 10,000.

**Decision: not built.** Farms would evaluate the running policy, and the co-op's whole reason for the check is that a merge can be unsafe when each update is safe.
At the co-op's size it gains under 3 s of an hourly round. A farm may still prepare, before the deadline, whatever does not depend on the merge.
