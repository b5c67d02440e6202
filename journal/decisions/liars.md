# Lying farms

Date: 2027-01-04. Area: cap-check.

**Problem.** A tenth of the farms may lie, at a cost of at most 0.02 of the optimum. With clipped, trimmed and
fading steps, liars who pushed one way and reported five times their peaks cost 1.5% of the `window` saving
(`policy.md`). Honest steps are small and mostly noise, so a steady push beats any mean in the end.

**Choice.** Only the sign of a step counts, and each round pulls a parameter back to neutral by a net vote of
0.2. A tenth of the counted farms at the greatest weight hold 0.18. The parameter itself adds up the evidence
over rounds, so there is no more state to store. Liars can still tip or block a close vote: on `drift` they
carried `spread` to 0.5, where honest farms nearly had a majority.

Saving at f11b667, 150 farms of which 15 lie, with the harness in `policy.md`. One run each; none had a breach.

| | window | market | drift |
|---|---|---|---|
| no liars | 19,021 | 9,963 | 24,910 |
| huge reward; steps huge, NaN or sign-flipped | 19,024 | 9,934 | |
| huge reward; all push one way in every round | 18,996 | 9,916 | 24,896 |
| the same push against a plain weighted mean | 19,049 | 9,975 | |
| no learning, no liars | 19,003 | 9,905 | 24,882 |
| no learning; peaks five times too high | 18,602 | 9,901 | |
| no learning; peaks at the most that is accepted | 12,867 | | |

Hostile updates cost the default at most 0.5% of the saving, which is about what learning had added. Against
the mean, the push drove five parameters to their bounds on `window`, yet that cost nothing there and 0.1% on
`market`, where the mean still beat the vote. The vote stays because it bounds any push, and only one was tried.
So my guess that the steps caused the earlier loss was wrong: **it was the false peaks**.

## False peaks are not solved

A farm that misses a check is reserved for at its reported peaks. At e1fe8f3 an outside scorer put the cost on
`window` at 0.012 of the optimum for five times the true peaks, and **0.25** for the most that is accepted (15
times the farm's share or battery kW). Liars who also stayed out of every check would cost more.

Cutting reports down to the fleet's usual range would stop that, but one honest `window` farm in 900 peaks at
6.4 times that scale, when 99% are under 1.4. Scaling all reports to the summed demand would let liars shrink
the reserve for honest farms. Either would turn a loss of money into a risk to the cap, so neither was built.
Instead the operator gets an alarm when the checked farms' peaks add up to over twice their summed demand and
over the cap. Smaller lies pass unseen. Not tried: bounding the absent farms' load by an earlier round's sum.
