# A fallback that lasts a week

Date: 2027-01-05. Area: cap-check. Test: `tests/hard_fleets/test_long_silence.py`.

**Problem.** P4 says that a cut-off farm falls back to its share. It got only what fitted under half the cap, and nothing after a day. With an eighth of 200 farms
cut off for three days and a quarter for one, a fleet on market prices fell from 0.98 to 0.81 of the optimum. Planning alone got 0.96.

**Choice.** The check's own inequality, for all farms cut off at once, under the firm cap. Each farm tightens it with age and with its own load, and plans by the week's
usual prices. Outcomes list cut-off farms, so that only a fallback is reserved for them. [The document](../../docs/fallback.md) has the equations.

## How to grow more careful

Tried on arrays, with an early form of the margin. Everyone is cut off at each midnight in turn, for a week, with batteries that are never full and never discharge,
which is far harsher than a real run. The firm cap is 0.75 of the cap. Each cell is the intervals in which any battery charged while the feeder was over *that*, and the highest draw then.

| care | dairy, 5% colder each day | dairy, 25% colder at once and an hour late | measured homes in a real cold spell |
|---|---|---|---|
| none | 14, 1.03 | 860, 1.20 | 314, 1.27 |
| the farm's own rise | 0, 0.91 | 74, 1.17 | 48, 1.24 |
| 3% a day | 0, 0.95 | 170, 1.15 | 65, 1.06 |
| both | 0, 0.90 | 21, 1.15 | 5, 1.03 |
| both, and within the share scaled to the firm cap | 0, 0.82 | 11, 1.10 | 4, 1.03 |
| both, and load above the usual comes off the charging | 0, 0.86 | 3, 1.09 | 4, 1.03 |
| the same, with twice the own rise | 0, 0.86 | 2, 1.09 | 4, 1.03 |
| **the same, with the own rise once and 5% a day** | 0, 0.86 | 1, 1.01 | 0, 0.99 |

The chosen row leaves 0.68 of the first's room to charge on the dairy fleet in ordinary weather, and 0.36 on the homes.

**A wrong guess:** that a farm's own load would be enough. Some farm's load never rises, so it goes on charging in an hour that load alone has filled. Only age closes an hour at
every farm. **What still fails:** a further 35% over the week on top of the homes' real cold spell (53 intervals, 1.21), and, if the firm cap is the whole cap, a step beyond the design
event (dairy: 2 intervals, 1.01; factories: 33, 1.13). In real studies, where batteries fill, `tests/hard_fleets/test_long_silence.py` has no breach after 35% at once.

A fallback bounds the charging itself, and not the draw above a baseline. With a baseline, a farm whose load is low charges more, and no sum is asked for at so low an allowance.

## Cuts that are announced for later

The old limit lapsed after a day because an outlook sees a day. Outlooks now name later caps too. Sizing the whole week under the lowest of them stopped all charging from the
announcement on, which a hard fleet showed. So the fallback ends where such a cut starts.

## What it earns

Share of the optimum through that outage, with a cut to the firm cap that the silent farms can't hear. No run had a breach. The check's margins changed a little between rows.

| | no meter: seeds 0, 1, 2 | with meters |
|---|---|---|
| before | 0.810 | 0.819 |
| the week's fallback, on the old check | 0.868, 0.912 | 0.893 |
| on the new check, with usual prices | 0.902, 0.932, 0.905 | 0.920, 0.943, 0.916 |
| and cut-off farms listed, after four sums | 0.913, 0.939, 0.908 | 0.928, 0.945 |
| **listed after two sums** | 0.930, 0.943, 0.921 | |
| that, and the remembered shape described below | 0.934, –, 0.921 | |

Before the list was added, the same outage gave 0.593 on measured homes in autumn, 0.555 in winter and 0.711 on factories in January, with no breach.

**Prices.** A cut-off farm repeated the last day that it had heard. On a market that day may have no morning peak, and the farm then sat out every later one. It now uses a fading mean.

**The farms that still hear.** On 48 farms with large batteries, a quarter cut off for six days, the others' saving against a run with no outage. One run each; the sum's noise moves it by about 0.01.

| reserve for the silent farms | saving |
|---|---|
| the whole allowance, since any of them may come back and hear it | 0.885 |
| the same, with their load in the shape that the whole feeder last had | 0.875 |
| a fallback, once outcomes have listed them for missing four sums | 0.963 |
| that, and the remembered shape | 0.982 |
| a fallback, listed for missing one sum | 0.988 |
| **a fallback, listed for missing two sums** | 1.009 |

I first blamed their load's shape, and was wrong: the cost was their charging. The remembered shape needs more state, a tuned number and a weaker check in `lowmere verify`, so it was
dropped, in the commit "Drop the remembered shape, which listing cut-off farms makes needless". Farms are listed after two sums, since one is an ordinary dropped connection. Inferring who can hear from receipts would need no list,
but would hold back every farm that is often late, or has just booted.

## What else it changed

A lowered share stays taken for a week and an hour, not 25 hours, and so does the hold on higher shares after a restore. One test required charging to stop after a day. It now requires
that it goes on, under the same cap, and the week's test requires that it stops.
