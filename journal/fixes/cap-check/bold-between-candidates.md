# The bold allowance between its candidates

Date: 2027-01-05. Area: cap-check.

**The problem.** The bold allowance was the highest of four candidates that passed. They were 3 to 15 units of the search apart, and the sum's
noise decided which passed. When none above the firm allowance did, the signal stopped for that quarter-hour. An independent audit found this
behind three failing cluster tests. An earlier fix, which raised the lowest candidate, had only improved the odds.

**The change.** A farm's draw rises by at most its battery's kWh for each unit of allowance. So any open candidate that passes, firm ones too, can be
raised by its spare over the feeder's kWh, and the bound still holds P3. `lowmere verify` recomputes that bound from the traces. The rule that
raised the lowest candidate is deleted.

Studies of the cluster tests' original congested fleet, 3 rounds, 20 seeds of the noise. Those tests allow a run to be 2% from its study.

| | seeds with a quarter-hour not signalled | pairs of seeds over 2% apart | mean charging, summed kW |
|---|---|---|---|
| before (5bbb930) | 6 | 42% | 4,710 |
| raised from the passing candidates; the rows below add to this | not run. Two cluster tests still lost a quarter-hour this way | | |
| a lowest bold candidate of 0; load beyond a listing reserved for once | 0 | 6% | 4,718 |
| bold candidates lowered at once by newly reported load beyond a listing (kept) | 0 | 0 | 4,791 |

**A wrong guess** was that raising alone would do. After that fleet's jump in load, every open candidate could fail, firm ones too, with the
feeder at 63% of its cap. Half of the jump in the reserve was a second count: the sum clips a farm to its listing, so the meter showed the same load as
no member's. And the candidates stood where the last round had left them, though the new reserve was known before they were chosen.

**Not built.** A bound from the closed candidate: at allowance 0 a farm may charge up to its baseline, which public figures don't bound.
More candidates: each costs every farm 96 more values to mask and prove.

**The cost.** The bold total is now 99.9% of the cap in every slot that it limits, so a meter error that the signal can't see releases a little more.
