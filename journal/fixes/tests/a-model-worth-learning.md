# A model worth learning

Date: 2027-01-05. Area: tests.

**The problem.** Six parameters of the planner, trained by perturbation, added at most 0.005 of the optimum, and the penalty on violation added nothing.
Learning (in docs/ at a5493de) describes what replaced them, and has the final figures.

Most figures here are from a quick harness: the real farm and merge code, with plain sums and their noise, one step an interval, no meter and no late
farms. Each is one run, in the order `autumn`, `autumn` with an evening tariff, `winter`. The sum's noise alone moves such a run by about 0.005.

## The planner

It averaged seven plans, each of which knew its own day to the end. Now a day may turn into any other, with a chance of 0.05 an interval. In full studies of
`frozen`, seed 0, that added 0.005, 0.006 and 0.014 with a meter, and 0.003 on `autumn` with none. Those studies took about 5% longer.

## The claim

| seed 0, over `frozen` | | | |
|---|---|---|---|
| the forecast alone | 0.010 | 0.009 | 0.003 |
| and a factor on the claimed kWh, with five inputs that lower the baseline | 0.009 | 0.011 | 0.010 |
| the same, allowed past the battery's kWh (unsound: the check's bounds rest on it) | 0.022 | 0.016 | 0.020 |
| no learning, and every claim times 0.6 | −0.011 | −0.029 | −0.007 |
| no learning, and every claim times 1.5 (unsound likewise) | 0.011 | 0.015 | not read |
| **all inputs lower the baseline**, on a later check | 0.021 | 0.010 | 0.018 |
| and they know which hours are dear | 0.020 | 0.017 | 0.018 |

The factor was the prototype's design, and I expected it to carry over. But a claim can't pass the battery's kWh, so learning could only shrink claims, and the check
loses when they are small: it raises an allowance, and reserves for stale farms, as if every claim were the whole battery. Wider steps in the search did not help.
Lowering the baseline leaves the limit's slope alone. The factor is in the commit "Learn a forecast, and a factor on each farm's claim, by gradients at a congestion price",
and the next removes it. A check that knew the sum of the claims could be tighter for every rule; that was not tried.

Which hours are dear can change between a check and dispatch, so farms use the fleet's usual ones, which are fixed with the version.
Counting the design event as 0.9 of a farm's load, and not half, added 0.005 on `autumn`. A term for the variance, training on 22 hours, and clipping at the 95th percentile
each moved nothing by more than 0.001.

## Liars

| seed 1, over `frozen`, with a tenth of the farms at the clip bound and claiming the top score | | | |
|---|---|---|---|
| none lying, clipped | 0.026 | 0.017 | 0.016 |
| all push one fixed way, clipped | −0.026 | −0.015 | −0.002 |
| all oppose the honest mean, clipped | 0.020 | 0.011 | 0.014 |
| **none lying, trimmed too** | 0.025 | 0.015 | 0.016 |
| all push one fixed way, trimmed too | 0.029 | 0.017 | 0.010 |
| all oppose the honest mean, trimmed too | 0.009 | 0.014 | 0.016 |

I had guessed that clipping would do. It doesn't: honest steps mostly cancel, and FedAdam follows any steady remainder at its full rate. Trimming along the mean
replaced the old vote on signs. In full studies it cost 0.011, 0.020 and −0.002, far more than here; one run each can't say how much of that is noise.
A liar who knows of the trimming, and stays under it, was not tried.

## Shocks

A learned claim uses room that was granted and lay idle, so the peak rises: on `winter` from 0.96 to 0.98 of the cap. After a shock, over eight harness runs, `frozen` had 2
breaches and `default` 3; over two full studies, one each, and `default` 2 once steps were trimmed. In the one added breach that was looked into, 1.009 of the cap, the two fleets charged in different quarter-hours.
Having the check count only 0.9 of the room given up left it at 1.007, so that was not kept. It is a known issue (in docs/ at a5493de).

## Tests that changed

The tests of the vote and of perturbation went with them. One farm could flip the sign of FedAdam's first step, which failed the test that bounds a liar; the rate now warms up
over six rounds. The secure sum has 88 more values at its end, so tests that index it, and the planted bug that unmasks the last hour, moved by as many, and the cheating replicas
fit 12 candidates in a sum where they fitted 13. The test of any day's ceiling now draws only the forecast's parameters at random; `tests/learning` bounds the claim's.

## Taken out again

The model is whole at a5493de, with its documents, α, the weights, `greedy` and FedAdam. Only the planner that mixes its scenarios stays. On seeds that it was
not developed on, the model added breaches after a shock, which it may not do. These are whole studies with no meter, and both columns have that planner.

| after a shock | without the model | with it |
|---|---|---|
| `autumn`, seeds 0, 1, 2, 11, 12, 13: breaches | 0, 0, 0, 0, 0, 1 | 1, 1, 0, 0, 1, 1 |
| the same: runs with a farm worse off than idle | 0 | 2 |
| the same: mean share of the optimum | 0.579 | 0.609 |
| `winter`, seeds 11 and 12 | 0, 0 | 1, 1 |
| the evening tariff, the same seeds | 0, 1 | 0, 0 |
| 30 homes, the same seeds | 1, 1 | 0, 1 |
| **all twelve** | **4** | **7** |

It earns about 0.02 with no meter, and under 0.01 beside bids. The check has too little slack on measured homes for a learner to use any, so that must be mended first.
