# Seeded schedules

Date: 2027-01-04. Area: tests.

**Problem.** The real cluster meets a rare ordering once and can't be made to meet it again. The hand-wired
tests in `tests/protocol` meet only the orderings that their author thought of.

**Options.**

1. Step the two pure machines from a hand-written loop. Not built: the loop would restate `Owner` and
   `FeederLog`, and two of the five bugs below were in those.
2. Run the real `Owner` and `FeederLog` on an asyncio loop whose time jumps, over a model of etcd's
   transactions. Chosen: the loop is 30 lines, and a schedule takes about 0.12 s of one core.
3. Run `Worker` and `Link` too. Not built: they poll, so beats would be most of the work. Their one rule that
   bears on safety, that a rebooted farm is answered only by the present owner, is modelled. So these
   schedules show that the rule is needed and is enough, but not that `Worker` keeps it. `test_takeover.py` does.

Training and planning are stubbed, and agreed keys are cached. Masks, signatures, replays and merges are real.

**Result.** Seeds 0 to 9,999: none failed, in 203 s on 6 cores.

| what | how many |
|---|---|
| rounds published; refused on their sum; refused with no sum | 40,785; 1,077; 20,598 |
| takeovers (the fewest, after `Summed`: 1,124) | 26,759 |
| messages from an owner that had been replaced | 68,392 |
| messages lost; repeated; delayed | 121,014; 189,151; 165,411 |
| transactions lost; answer lost; late | 34,932; 51,660; 32,150 |
| farms back with the same; an old; an empty disk | 15,111; 14,857; 14,924 |
| roster changes | 13,172 |

**Bugs.** All five were found by reading the code in order to model it, and fixed before the first schedule ran.

| bug | with the fix taken out |
|---|---|
| A farm taken off the roster got receipts for updates that were never merged, and stayed in the sum | 9 of 100 schedules fail, for this and the next |
| A new owner with a newer roster dropped updates that had receipts; the evidence's weights were then misaligned | |
| A departed farm's update counted towards "all are in", so a punctual farm was called late | only its own test fails |
| A new owner called an exact repeat of the round before's update stale | 4 of 100 schedules fail |
| `Open.sent_s` ignored a suspend or a clock step, so all farms would idle for the rest of the tenure | only its own test fails |

**Can it fail?** 21 planted bugs are each named by the right rule. 19 are caught by seed 5, "no reserve" at
seed 17, and "a replaced owner answers a rebooted farm" at seed 65.

**What I got wrong.**

- The first workload used the `penalty` rule, under which every round on this feeder is over the cap. The
  liveness check failed on every seed, rightly. The workload now uses the default rule.
- The first faults passed 600 seeds, yet missed two planted bugs in 100. Replaced owners died too soon to meet a
  farm with an old disk, and farms too seldom repeated an update to a new owner (none in 330 seeds caught that).
  Cut-off owners now live on while farms leave them, and farms retry their updates when they reconnect.

**Not covered.** Farms are honest, apart from repeats and second updates. Owners' clocks differ by 4 s at most.
The store never loses a commit: that is the start gate's job. An exception in one feeder's owner, such as one
from another package's rule, ends its whole worker; no schedule raised one.
