# How long a check waits for its last farm

Date: 2027-01-08. Area: cap-check.

**The problem.** One connected farm that gave no answer held its feeder for `grace_s`, 10 s. With 0.5% of 900 farms silent, that is 99 rounds in 100.

**The trial.** The real `Stragglers`, on modelled answer times, for 900 farms and 120 rounds. Lines take about 0.3 s, and vary by 25% from round to round. 5% reconnect, which adds 0.3 or 0.9 s, and 0.5% are silent.
In the second case 18 lines always take 1.5 to 4 s. The wait is from the check until it is closed.

| once 90% have answered | wait, p50 and p99 | answering farms left out | with slow lines: the wait | their checks missed |
|---|---|---|---|---|
| wait on, as before | 11.2, 11.5 s | none | 14.1, 15.3 s | none |
| 0.25 s more | 0.79, 0.82 | 1.2% | 0.82, 0.85 | 99% |
| 0.75 s | 1.29, 1.32 | 0.07% | 1.32, 1.35 | 97% |
| 2 s | 2.54, 2.57 | none | 2.57, 2.60 | 56% |
| 0.25 s, or 1.5 times a missing farm's known lag | 0.95, 1.55 | 0.46% | 4.5, 6.0 | 3.3% |
| **0.75 s, or that** | **1.29, 1.55** | **0.07%** | **4.5, 6.0** | **3.2%** |
| 2 s, or that | 2.54, 2.57 | none | 4.5, 6.0 | 2.8% |

Any fixed wait shuts slow lines out for good, and a farm that is left out gets no award. So the owner remembers by how much each straggler's draw came after the rest, even if it came too late.
**The price is that a feeder is as slow as its slowest working line**, up to `grace_s`. An hour's charging is worth more to that farm than three seconds are to the others. A hostile farm can pass for a slow one, which gains it what silence used to.

The mark is 90% and not 99%, since at 0.5% silent more than 1% are missing in about one round in fifty. A farm that a sum of eight may need is waited for in full.

**What being left out costs.** Studies of 96 rounds, seed 0, no meters, no breach in any:

| silent | 0 | 0.5% | 2% |
|---|---|---|---|
| the saving of 50 farms with a cheap window | 2,802 | 2,802 | 2,803 |
| of a larger such fleet | 10,709 | 10,690 | 10,680 |

A silent farm was left out before too. The early close adds only the 0.07% above.

**Keepers.** Two of each group always sufficed, unless a farm had failed its proof: the owner then waited 10 s for the third, to name that farm. It now waits as briefly as for a farm, and the next round's keepers do the naming.
Two silent keepers of one group still cost the grace period and an attempt. At 0.5% that is one round in 4,400.
