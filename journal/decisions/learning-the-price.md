# Learning the congestion price, and weights that follow a step's gain

Date: 2027-01-08. Area: live-loop.

## The problem

`default` earned no more than `frozen`, and equal weights did as well as ours. A model with no sale promised 0.003 from a price learned by dual ascent, and up to 0.085 from
weights that follow the change in reward less violation. [The planner's entry](a-better-planner.md) describes the fleets and the models. Every figure is one run.

## The price

It first applied to all of a farm's draw, as in that model. In `lowmere study` that lost: .904 against `frozen`'s .912 on 30 homes, and .850 against .865 on businesses.

| quick model | homes | evening | businesses |
|---|---|---|---|
| `frozen`, which goes by past sales' prices | .924 | .895 | .886 |
| no price in plans at all | .923 | .894 | .880 |
| the learned price, on all draw | .924 | .894 | .864 |
| with no dither | .925 | .894 | .852 |
| half of it, on top of past sales' | .924 | .895 | .864 |
| on charging only. I had wrongly blamed energy that was held back | .924 | .894 | .865 |
| on charging only, aiming at 0.8 of the room | .924 | .898 | .841 |
| the same beyond half of the farm's even share, counting on 1.8 shares | .927 | .897 | .859 |
| beyond 0.8 of a share | .926 | .898 | .879 |
| **beyond a whole share** | .925 | .896 | .892 |

The sale gives each farm about its even share whatever the price. A plan that puts a price on that share buys early and dear instead. So the price applies only beyond it.
`frozen` gained up to 0.002 from the same idea at 0.8 of a share, and has it. Applying the price in the hour on sale too cost 0.007 and 0.014 in studies.
Aiming at 0.8, 0.9 and 1.0 of the room later gave .911, .908 and .903 on businesses, and .935, .938 and .938 on homes.

Adding each farm's expected load to its planned charging gained about 0.004 on businesses and nothing elsewhere. It was left out, since it would put load in the sum
without the cover that hides a farm which the live sum lacked.

## What it comes to, in `lowmere study`

| two meters, seed 1 | homes, 269 | evening, 269 | businesses, 29 | dairy, 200 |
|---|---|---|---|---|
| `frozen` | .935 | .907 | .898 | .934 |
| `default` | .935 | .908 | .897 | .934 |
| money over the whole run | +0.04% | +0.02% | −0.14% | −0.01% |

On 269 homes in winter it was .950 against .948, and 0.16% more money. Once farms claimed their whole batteries, the quick model had the learned price within 0.001 of `frozen`
on three fleets, and three other settings did no better overall. With no meter, on seed 0, `default` was 0.002 under `frozen` on 30 homes and on the businesses, with the same money. No run had a breach or a farm worse off.

On 50 dairy farms with no meter, `default` then got .811 against .814. With no leftover value at sunny farms, both get .825, and 30 homes get .687 against .685.
Counting the guard's room as room, since the sale sells it, seemed right but took those homes to .651.

**The aim of 0.003 over `frozen` was missed**, and so was a third less for the loop to cut. The hourly sale already does the price's job: in the quick model the loop
cuts 2% of charging or less under either rule. The 96 values make a farm's hourly share 8.6 KB, from 6.4.

## The weights

| 269 homes, two meters, seed 0 | of the optimum | mean `pace` |
|---|---|---|
| `frozen` | .936 | 0 |
| `default` | .938 | 0.60 |
| `default`, 10% lying throughout | .938 | 0.53 |
| `default`, 60% greedy | .936 | 0.08 |
| `equal-weights`, 60% greedy | .935 | 0.99 |

The weights work: greedy farms drive `pace` to its limit under equal weights, and can't under ours. **But the aim of 0.03 between the two was missed.** A captured `pace` does little harm,
since the extra room is priced in every plan. With the price on all draw, counting on four times the room had cost homes 0.010 and businesses 0.024 against `frozen`; in the ideal model with no price, homes lost 0.095.
I did not make the planner more fragile to widen the gap. The five parameters of the forecast stayed within 0.05 of neutral, as means, in every run.

The penalty is twice the price. At once the price, a farm that plans by that price would always gain from more room, and `pace` would only rise. 1.3 was within 0.002 of 2 on three small fleets.
No weight exceeds an equal part, so the vote's threshold fell from 0.2 to 0.15. The history check kept 0.2 for some minutes, and called every merge wrong.

## A year

The quick model, on 14 synthetic farms with switching loads and two meters, for 8,760 rounds:

| quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| money of `default` over `frozen` | +0.8% | +0.6% | +0.9% | +0.6% |
| mean `pace` | 0.27 | 0.24 | 0.30 | 0.25 |
| mean price | .019 | .021 | .022 | .021 |

## What the new values show of a farm

`benchmarks/privacy --farms 30 --days 28 --only hourly`. Summed plans, with retries that differ by the target alone, explained 10 to 12% of a target's variance; bids explain 26 to 31%.
Updates, with their hourly changes, explained 2 to 7%. All attacks together stayed at 74% and 78%, and at 14% and 16% from day to day. Within one price's hours, the updates
explained nothing of the median farm's draw, and 17% of the worst's.

A farm trains in 1.7 ms of a server's core, and its update is 192 bytes.
