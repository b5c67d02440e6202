# What the learned price lacked, and what overbidding really gained

Date: 2027-01-08. Area: cap-check.

**The problem.** `default` was [at most 0.002 above `frozen`](learning-the-price.md), where a model with no sale had shown 0.005.

**Method.** A model of the planner, the sale, its noise, deaf farms and the loop's cuts, by quarter-hours, with two meters. It ran every third battery of the large fleets,
has no training, and reads 0.01 to 0.02 high. It also passed deaf farms' awards on, which adds about 0.02, and which the product did only for a while. Figures are shares of the optimum, one run each, on seeds 0 and 1. [The planner's entry](a-better-planner.md) describes the fleets.

## The planner alone, with no cap and no sale

| model | homes | evening | businesses | dairy |
|---|---|---|---|---|
| as it was | .962 | .946 | .997 | .953 |
| knowing its load | .980 | .982 | .999 | .963 |
| and the sun and the tariff | .995 | .998 | .999 | .999 |

So replanning, the 64 cells and the day's end cost 0.005 at most, and the rest is forecasts. Little of that can be won from a week of readings. A regression on 13 features,
pooled over the fleet, gained 0.001 and 0.002 on homes, lost as much elsewhere, and lost money. It was not built. Other settings of the mixing, the spread, the fades and the
scale each won on some fleet and lost on another.

## Each change by itself

| model: the whole, with one thing put back | homes | evening | businesses | dairy |
|---|---|---|---|---|
| the whole | .948 | .932 | .923 | .931 |
| `frozen`, which has every change too | .944 | .929 | .910 | .932 |
| every scenario sees the same price, not from none to twice it | .948 | .930 | .907 | .931 |
| the summed plans leave out forecast load | .948 | .932 | .918 | .932 |
| the ladder of bids doesn't rise with the price | .949 | .931 | .924 | .928 |
| an even share is free of the price | .947 | .925 | .924 | **.936** |
| each farm dithers the price | .948 | .931 | .923 | .931 |
| unannounced prices are yesterday's, not the week's | .945 | .932 | .923 | .931 |
| recency 0.4, not 0.6 | .947 | .930 | .924 | .932 |
| no bound on what a bid gives up | .949 | **.947** | .923 | **.937** |

The dither earned nothing, and is deleted. I first blamed the free share, and the commit says so. That was wrong: it nets 0.001, and went because the planner is simpler without it.
The week's prices are not used while one is over 1.3 times the highest in the outlook, since a spike or a tariff in cents would steer for weeks.

## Training undid the price's gain

This was the largest difference from the first model. A rerun gets all the room that its plan counts on, so farms learned to count on three even shares. The sale gives under two.

| 80 homes, in `lowmere study` | share | mean `pace` | 60% greedy: `default`; `equal-weights` |
|---|---|---|---|
| `frozen` | .899 | 0 | |
| `price-only` | .907 | 0 | |
| `default`, where the price stops charging in a rerun | .898 | 0.68 | .910; .852 |
| where it doesn't, as on a real day | .909 | 0.17 | .912; .893 |
| and violation costs at least 0.1 mean prices | .907 | −0.12 | .906; .904 |

The third row meets the aim of 0.03 between the two rules, but only because honest farms vote for the harm too. Once they vote against it, 40% of them nearly hold off 60%, even with equal weights.
I chose the better `default`, and **missed that aim**.

The fourth row, on 269 homes and seed 211, gained only 0.001 over `frozen`, with a `pace` of 0.25. On the businesses it gained nothing, with −0.07. The model has its best between 0 and 0.1.
So violation now starts at the 1.2 shares that a neutral plan counts on, and costs at least 0.05. `pace` then stays near 0. **Training guards the policy, and earns nothing.** The gain is the price's.

## Overbidding

[The earlier 6%](a-fair-share-of-the-room.md) came from trying a few farms. The model gave each farm a weightless twin that bids its ceilings. Farms that save under a twentieth of the mean are left out.

| model: share; the most that one farm gains | homes | evening | dairy |
|---|---|---|---|
| `frozen`, with the earlier bids | .942; 15% | .931; 26% | .933; 17% |
| the ladder rises by the whole price | .948; 28% | .947; **368%** | .943; 19% |
| that, with ceilings at 0.7 | .945; 13% | .933; 65% | .927; 3% |
| that ladder, and 0.8 of a share for any farm that wants it | .947; 5% | .933; 36% | .929; 12% |
| no prices: even shares of what is wanted | .946; 1% | .922; 0% | .923; 0% |
| half the price, and a bid gives up at most 3% of the day's saving | .947; 6% | .926; 7% | .929; 5% |
| the same, at most 5% | .947; 9% | .929; 10% | .932; 6% |

The large gains were those of farms with thin margins, which honest bids priced out of nearly all their saving. What the feeder gains from bids is what some farms give up, so fairness
costs up to 0.015 of the optimum. The bound is for each hour and on planned figures, so it is no guarantee: in the model one business gained 11%, and one home in winter 16%.
A farm that also ignored the price in its plan gained up to 19%, with a steeper ladder.

With no passing on of awards, a bound of 5% cost the dairy farms, who are the co-op's own case: 50 fell from .900 to .892 in a study.

| model, with no passing on: share; the most that one farm gains | dairy | evening | businesses |
|---|---|---|---|
| at most 5% | .898; 9% | .907; 13% | .901; 15% |
| 8% | .904; 9% | .912; 19% | .902; 17% |
| 12% | .908; 12% | .916; 26% | .903; 17% |
| 7%, and an even share is free of the price | .906; 15% | .903; 24% | .895; 24% |

So the bound is **9%**, about the most that keeps dairy farms to a gain of 10%. The 50 farms are back at .900, and 200 went from .887 to .890. **Single homes and businesses can gain more than the 10% that was aimed for.**

In a study at 5%, six of 80 homes were made to bid their ceilings even while their meters were doubted, which no model can do. The three whose meters often read zero gained 23 to 49%, and the others 5 to 12%.
Probably that is because an honest farm whose meter is doubted as the round opens bids nothing for the whole hour. Letting it bid was not tried.

At 9%, and only while their meters were believed, the same six gained 15% together and 5 to 31% each. Four of the 50 dairy farms gained 4 to 7%, and cost their feeder 0.034. Both groups were picked as those that gained most in the model.

## What it comes to

`lowmere study` with two meters, on seed 312, on which nothing was tuned. One run each, and none had a breach or a farm worse off.

| | homes | evening | businesses | dairy | winter |
|---|---|---|---|---|---|
| `frozen` | .9155 | .8794 | .9262 | .8893 | |
| `default` | .9267 | .8827 | .9357 | .8888 | .9391 |
| money over the whole run | +0.06% | +0.14% | +0.94% | **−0.17%** | |
| the loop's mean cut, weighted by charging | +4% | +1% | −4% | +8% | |
| with the bound at 5%: `frozen` | .9147 | .8786 | .9257 | .8840 | |
| `default` | .9258 | .8791 | .9319 | .8820 | .9372 |
| `default`, 10% lying | .9265 | | | | |
| 60% greedy: `default`; `equal-weights` | .9242; .9073 | | | | |

The aim of 0.003 is met on this seed. Money leaves out the last charge, which on the dairy farms was 367 kWh more under `default`. The mean of all but the evening is .923, against an aim of .93.

## Tried, and not kept

- **Selling less on a heavy day** left the loop half as much to cut, or less, on homes and businesses. It cost 0.004 to 0.008. A feeder whose loop never cuts isn't full, so **the aim of a third less was not pursued**.
- **Leftover value at sunny farms** gained 80 homes 0.006 in a study, but cost 50 dairy farms with no meter 0.019.
- **Buying later between equal prices** seemed to gain 1 to 2% in money. It only left batteries emptier when the run ended.
- **Not idling on a doubted meter.** Idling costs homes 0.003 and businesses 0.008, whose coarse readings repeat. It protects the connection, so it stays.
