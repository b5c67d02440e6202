# Replicas pick the keepers

Date: 2027-01-08. Area: cap-check.

**Problem.** Keepers are the farms with the day's lowest hashes among those present, but only the replicas know who is present. So a farm takes any enrolled keepers,
and cheating replicas that hold three farms' keys open every draw. `test_a_farm_refuses_keepers_that_the_replicas_picked` shows it, and is expected to fail.

**A roster that the co-op signs is not enough.** Replicas can still call every better-ranked farm absent. A farm must therefore refuse keepers outside a small pool for the day,
and then no sum can be made when the pool is away. By calculation, with three groups that each need two of their pool:

| farms | pool for each group | given three accomplices, all groups are open one day in | no sum with 30% away | 60% | 90% |
|---|---|---|---|---|---|
| 30 | 6 | 19 | 3% | 55% | 99.9% |
| 200 | 8 | 2,600 | 0.4% | 29% | 99% |
| 900 | 8 | 240,000 | 0.4% | 29% | 99% |
| 900 | 16 | 30,000 | under 0.01% | 1% | 89% |

Today any eight farms make a sum.

| option | why not |
|---|---|
| A pool from the invited farms, carried in the token | `farms invite --all` comes first. With 20 of 900 farms running, the pool is empty, and nothing charges until late in the roll-out |
| A pool from the running farms, signed afterwards | The co-op's key is offline, so it takes a command after each stage. Until a farm has heard one, replicas can withhold it, so it is no default |
| A pool that a majority of replicas sign | They are the attacker |
| Each farm has a fixed group | Three accomplices still fit two times in nine, and a feeder of nine farms often has a group too small |

**Not built.** It gives small feeders next to nothing, costs every feeder its sums in a wide outage, and takes both cheating replicas and several farms' keys, which are outside the fault model.
The second option is the one to build for a feeder of hundreds that is fully rolled out.

## A second look: no fix is left

A farm hears only from replicas. So it can't tell a feeder on which the better-ranked farms are really away from one on which they are said to be, and any rule that refuses the second refuses the first.
These were argued, and not built:

| option | why not |
|---|---|
| Refuse a group of one, which no honest owner draws | It would make the test pass and fix nothing. Any one member can open its group's seed, so the replicas pad each group with honest farms |
| Sortition: a keeper's hash for the day must be under a threshold, so no roster is needed | It is the pool again, with the table's odds. The threshold needs the number of running farms, which only replicas know |
| Share each seed two of three within its group | It takes six farms' keys in place of three, and the replicas still pick them |
| More groups | One more key for each, and a third more work for every farm |

None would protect a farm from this attacker anyway. An owner that cheats needs no accomplice to read a draw: it deals the other farms ranges of no width.
