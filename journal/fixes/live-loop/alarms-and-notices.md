# Alarms and notices

Date: 2027-01-05. Area: live-loop.

**The problem.** At 5bbb930 an alarm was a sentence, and all had one rank. On 18 sound fleets, 216 rounds had one: 90 of them on one metered feeder of
factories. Some stated a forecast as a fact ("load alone is over the cap"), and a new co-op started red. Someone who is paged for those stops reading.

**What we did.** Each has a kind (`alarms.py`), which says whether it pages and names its entry in the runbook; a test holds the two together. The false
ones had three causes:

| alarm | cause | now |
|---|---|---|
| load alone is over the cap | one noisy sum, with the whole day scaled by the last two hours | the lowest of three sums, less what noise could add; and it says "forecast" |
| farms overstate their peaks | the total of the peaks was held against the sum, but honest peaks don't coincide | one farm's peak is held against all farms' demand; a notice |
| the meter disagrees with the farms | the draw assumed for absent farms, and quiet sites | [a range for the farms' draw](hourly-comparison.md) |

**Result**, at d0d35c6, seed 0: no round has an alarm on those 18 fleets. A bad meter raises one in 36 rounds, a subtly bad one in 35, a stale listing in 105,
and hostile farms in 192.

**The price.** A real overload on a feeder with no meter is announced two rounds later, and only beyond about 4.5% of the cap. After a 25% rise in all demand
on 269 homes, which took the draw to 112% for moments, no alarm was raised at all, where 21 to 28 rounds had one before. The limits tighten from the first sum.

**A wrong turn.** One Prometheus rule for all notices, with one wait, opened a ticket 90 minutes into an upgrade of the farms, and delayed a farm's fault by 75
minutes. An independent check found that their tests had been dropped. Those notices have their own waits again.
