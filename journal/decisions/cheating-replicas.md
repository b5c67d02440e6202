# Replicas that cheat

Date: 2027-01-05. Area: store.

## The problem

An independent check took one replica's keys and read a farm's demand, as two-hour means, to 0.003 kW in 7 s with no accomplice.
The noise was whatever the check said, other farms could be asked about a time for which they had no readings, and farms answered
97 attempts in one round. The aim was that replicas can't read a farm at will. **It is only partly met**: see [what is left](#what-is-left).

## Where the floor comes from

| option | why not, or why |
|---|---|
| A constant in the code | 200 kW is 44% of a 450 kW cap, and 7 kW hides nothing |
| The cap in each round's outlook | Replicas choose that |
| A roster signed by the co-op's key | Every change of cap would need the offline key |
| **The token** | Chosen. It is made on the operator's machine, and goes to the farm by hand |

The operator's machine has to ask a replica for the cap, so `invite` prints what it was told. The token pins `round_s` too. We first
missed that: it came from the replica at joining, and rounds of a second would have made the budget six checks a second.

A floor outlives the cap that it was made from. So an invitation stores its floor with the feeder, in the same write, and the noise is the larger
of that and the cap's. Asking farms for their floors instead would let one hostile farm fill a small feeder with noise.

## The budget

The last draw was held only in memory, so each reboot gave six more for the round. A farm now saves the round, attempt and hash of a check before it
answers. That is one more synced write a round. It answers the same check again after a reboot, so a crash doesn't cost it the sum.

## Margins and listings

| against a huge margin | why not, or why |
|---|---|
| Refuse a margin that lifts this farm too far | The refusal depends on readings, so it would answer questions about them |
| Lower the largest margin from 250 | A feeder with a sharp edge in its load needs a large one in the slot before |
| Clip to the connection only | An unstated one is 15 times the farm's scale, and the variance is taken before that clip |
| **Silently count no demand above 4 times the week's peak** | Chosen |

We computed the honest margin from each week of seven fleets of 12 to 900 farms (synthetic, measured, and one with a jump and a shock), with a forecast error of 0.3.
It was at most 2.84, and took no farm above 2.84 times its peak. So those sums are unchanged. A steady farm on a feeder whose
margin is over 3 would be clipped, which makes the check that much less cautious.

A listing can't simply be refused or cut down: a real larger battery must be run, and reserved for, as it is. So the farm takes it, and refuses checks while
it is over twice `farm.toml`. The limit is against that file and not the last listing, or replicas could double it again and again.
A smaller connection is accepted, since stating one is ordinary. The attack uses that to silence the other farms of a set.
Without it, it would have to subtract sums with and without the target, which we expect to cost about a factor of two; that was not measured.

## What is left

[Security](../../docs/security.md#what-cheating-replicas-can-read) has the figures of `benchmarks/cheating`, from one run of each case.
We expected the weekly mean to take a day. It takes one round, whose six checks can follow each other within a second: 6 checks, 3 sets and 25 candidates
are 450 looks, and the least of n exponential values has an nth of the noise. After a day the noise no longer matters: 200 and 22.5 kW give the same.
The largest farm's error grows over the month at either noise. We guess that the farm's own repair of readings, which the scoring ignores, is the cause.

None of these was built, and their figures are calculated:

| option | gain | cost |
|---|---|---|
| At most 10 candidates | 2.5 times the error | limits third parties' rules |
| Bell-shaped noise of the same spread | about 10 kW after an hour, 2 kW after a day and 0.4 kW after a month, before the margin's gain of up to 4 | its mean must be several spreads to stay non-negative, which comes off the cap |
| A budget for a day, say 48 checks | 3 times the error after a day | a day of failovers would use it up, and stop charging |
| A fixed secret offset at each farm | the only one that doesn't average out | hundreds of kW in the honest sum, and a wider range to lie in |

Replicas can also still choose accomplices as keepers, which opens everything.

## Traffic

The proof took a round from 22.5 to about 43 KB of a farm's line. These are from `benchmarks/signal`, one run each, for the mean farm in 30 days:

| | farms | IPv4 | IPv6 |
|---|---|---|---|
| with the proof | 30 | 151.0 MB | 173.3 MB |
| and a signal 15 bytes shorter | 30 | 143.1 MB | 165.5 MB |
| the same | 900 | 142.2 MB | 164.7 MB |

The short form has a one-letter tag, and whole numbers for the level and the time, which the owner rounds down before it signs.
The mean meets the target of 150 MB on IPv4, but **a keeper doesn't always**: a day as one costs 8.1 MB at 900 farms, and a quarter of the farms have one in a month.
Rounds, versions and fences also grow by 8 bytes in all as a cluster ages, which is 4 MB. So we calculate 144 MB with no such day, 152 with one and 160 with two.
Two thirds of a keeper's bytes are cards that it has already seen. Leaving those out needs the owner to know what each keeper still holds, and was not built.
Nor was skipping a signal whose level is unchanged: signals are the owner's heartbeat, so a paused owner would be noticed later.
IPv6 would need that, or signals without their 66 bytes of signature.
