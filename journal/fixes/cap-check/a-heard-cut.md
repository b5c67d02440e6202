# Farms charged through a cut that they had heard of

Date: 2027-01-05. Area: cap-check. Test: `tests/protocol/test_heard_caps.py`.

**How it showed.** 24 farms heard of a cut from 1,200 to 500 kW, under a firm cap of 1,000, and the replicas were then lost. Batteries took the feeder to 158%
of the cut for 90 minutes. With no fault at all, a cut that started at once was passed by 26% until the next round.
Found by an independent review of 2ad6c1b.

**Cause.** A cap that was heard between outcomes only scaled the share. Farms with no battery are above their shares, so that keeps no cap. The fallback
allowance does, but it was sized for the firm cap, and stayed open.

**Fix.** `SafetyLimits` now says which nominal and firm cap it was checked for. Where a heard cap is lower, the farm acts as if it had missed a round, so
its firm allowance and its award give way to the fallback allowance. Where it is also under the firm cap, that allowance is closed, and a later cut ends
the fallback. `NewRoundInputs` is saved until a later round's outcome, so neither a reboot nor a repeated `Open` loses it.

**Test.** `tests/protocol/test_heard_caps.py`.

**Cost.** No charging under a deep cut until a round has checked it. One more save at a farm for each change of prices or caps. `SafetyLimits` and
the farm's saved state each gain two fields at the end, with defaults. Under an older Lowmere's outcome, every cut counts as deep.
