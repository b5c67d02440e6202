# The allowance and the check

Date: 2027-01-04. Area: cap-check.

**Problem.** A check on yesterday doesn't bound tomorrow: in an early probe a planner within 3% of the cap on
its recent traces drew 15% over on the next days. A rollout also mixes versions, and some farms are never in
the sum.

**Choice.** Safety is kept apart from economics.

- A farm never charges above `anchor(t) + allowance(t) * need(t)`. Anchor and need are fixed formulas of
  readings at least a day old.
- The check sums each farm's **envelope**: its draw on its last seven days with a battery that is always
  hungry (`limits/worst_case.py`). That bounds every plan and state of charge, rises with the allowance, and
  is separate for each slot.
- Where charging is allowed, the envelope assumes no sun and raised demand (`limits/margins.py`). Ceilings
  absorb most of that, so the margin is large only where the feeder is really exposed.
- The reserve (`limits/reserve.py`, `reserve.md`) covers unchecked farms in any state open to them, checked farms that miss
  the outcome, and four standard deviations of farms' own noise.
- Each round checks a ladder of four allowances and a retreat. The limit is read from the ladder under every
  rule, so `fedavg` and `penalty`, which restrain nothing, are refused on a congested feeder and it stays safe.
- Fallback got 60% of the headroom for seven days; `hard-fleets.md` says why it now gets less. A farm with no
  limit, or an older one, doesn't charge.

The envelope is a mean over the seven days, not a bound on each. The stress and the four standard deviations
stand in for the spread, so safety looking forward is statistical, not a proof.

## Options

Saving over the last seven days of `window`, 900 farms, no learning, with the harness in `policy.md`. None
of these runs had a breach.

| option | saving | peak / cap |
|---|---|---|
| **each slot takes the highest candidate that passed there** (chosen) | 129,717 | 0.984 |
| publish the best candidate that passed in every slot | 115,958 | 0.969 |
| each farm lifts its demand to its own highest within an hour, then adds the stress (a81a1db) | 124,497 | 0.981 |
| no margin for surprise or for a shifted routine | 132,983 | 0.994 |

One noisy slot fails a whole candidate, which is why splicing wins by 12%. The whole-candidate run used the
same ladder, not one tuned for it. A published policy is therefore not one of the candidates, but each of its
slots was checked.

My first shift margin was a sum of each farm's own maximum, which is far above the maximum of the sum. It
closed the first half hour of the cheap window on most days. The fleet's lift is now measured in the sum.

The margin for surprise and shift costs 2.5% of the `window` saving. Leaving it out caused no breach on
`drift` either, with milking an hour earlier and a cold spell (peak 0.996, against 0.993 with it). So these
runs don't show that it is needed. It stays, as slack for fleets with fewer or smaller batteries.

## Sizing the allowance by need

The allowance first went by battery kWh, and sunny farms with large batteries took cheap energy that they
could not use. Formulas were screened on a quarter of the `window` farms, with the check's stress and a flat
2% for the rest of the margin (saving a day, scaled to the fleet), then run in the harness on 150 farms.

| need, at most the battery's kWh | `window` | `market` | `drift` |
|---|---|---|---|
| the battery's kWh | 18,330 | 9,905 | 24,885 |
| 0.55 demand - solar, at least 0.25 of the battery (8bee138) | 18,685 | 9,402 | 24,659 |
| at least 0.5, and own surplus may always be stored | 18,658 | 9,863 | |
| **at least 0.6, likewise** (chosen) | 18,616 | 9,899 | 24,679 |
| 0.45 demand - 0.5 solar, at least 0.5, likewise | 18,595 | 9,874 | |
| 0.8 demand - 2 solar, at least 0.25 | 18,620 | | 24,722 |

I committed the second row after measuring `window` alone, and it cost `market` 5%: sunny farms there still
need the grid at night. The chosen row gains 1.6% on `window` and loses 0.8% on `drift`, which had more to
spare. Solar over three days instead of six gained 0.1%. Raising each anchor by half or all of the stress,
so that small batteries absorb more of it, gained nothing (18,683 and 18,609 against 18,685).

`lowmere study` at d8dc527, 900 farms, seed 11, an outside faults file, by an outside scorer: 0.896 (`window`), 0.980
(`market`) and 0.982 (`drift`) of the optimum, with no breach. The same `window` fleet got 0.907 at b1e3b94,
with the least need at 0.25 and the surprise at 0.10, as in all the tables here. A cold snap breached at 0.10, so
it is now 0.18 (44ae914). The costs of the two changes were not measured apart.

## Where the cap goes

Mean unused kW in the cheap hours of `window`, 900 farms, 4% unchecked, at 8bee138's need. Each MW is about
0.017 of the optimum.

| stress | four sigma | rest of the reserve | batteries already full | ladder's spacing | noise |
|---|---|---|---|---|---|
| 1,287 | 504 | 390 | 366 | 154 | 53 |

So the stress was attacked. The test is a routine that runs an hour late from 20:00, with no warning, on a
fleet with half its batteries removed, and on one with batteries at 40% of their size (four days each).

| stress | saving | peak / cap | breaches |
|---|---|---|---|
| hypot(surprise, lift) + error | 19,463 and 18,080 | 0.958 and 0.961 | 0 |
| **hypot(surprise + error, lift)** (chosen) | 20,423 and 18,622 | 0.959 and 0.962 | 0 |
| the same, with half the lift for a late routine and a two-sided error | 21,253 and 18,854 | 1.013 and 1.012 | 5 and 1 |

I reasoned that a late milking announces itself, because its start is late too. That holds for a real clock
change, but the margin would then rest on when the change comes, and it breached on the ordinary fleet too.

## Harder fleets

96 runs of 336 rounds at d0a90c1: three kinds of fleet, with 6, 12, 40 and 150 farms, under eight conditions.
They were: nothing; milking an hour earlier; demand up 25% and sun down 90% from one interval to the next; a
cap cut by 30% for two days at two hours' notice; half the farms, the largest tenth, or all of them silent
for four to six days; and 3% of readings missing with 5% of farms new. **None had a breach** or a farm worse
off, and the highest draw while batteries were charging was 0.992 of the cap. Twelve more runs with six farms,
after the margin without a sum was halved, had none either (0.90).

## What is weak

- With the cap cut by 30% while half of 900 farms could not hear of it, the draw reached **0.9998** of the
  cap. Everyone who could hear had stopped charging, and the rest charged inside their old fallback
  allowance. A deeper cut would breach once the listening batteries are empty.
- Feeders under eight farms have no sum, and a limit from peaks alone is crude. With six farms, each saved
  29% (`window`), 53% (`market`) and 75% (`drift`) of what a farm on a 12-farm feeder did.
- A farm that lies inside its masked draw is caught only if the sum becomes implausible.
- A temporary cap above the nominal one goes unused.
- `window` is still well short of 0.97. The largest margin is the price of surviving a shifted routine.
