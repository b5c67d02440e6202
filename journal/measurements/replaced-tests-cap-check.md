# Tests that the small cap check replaced

Date: 2027-01-08. Area: tests. Test: `tests/protocol/test_farm.py`.

The firm allowance, its search and six of its ten terms are gone: see [a small check](../decisions/a-small-check.md). This lists each test that went or changed with them, for an independent check.
Rows marked **weaker** assert less than before, because the design now promises less there.

## Loads that moved to the whole loop

`tests/limits/test_{known_loads,unseen_loads,swing,never_reported,farms_that_come_and_go,late_peaks,newcomers_hide_a_departure,one_shift,short_routines,shadow_mode,mechanisms}.py`
ran the hourly check alone. Their loads and faults are now in `tests/scenarios`, which runs the live loop too.

## In `tests/limits`

| was | now |
|---|---|
| `test_check.py`: 72-hour runs on the firm limit, with silent farms, a clock change, a cold spell and a temporary cap | A property test over random fleets, settings and absences holds both allowances to the farms' own traces. The forward-looking loads are the live loop's, in `tests/scenarios` and `tests/hard_fleets` |
| `test_check.py`: candidates, the search, the event in the sum | gone with them |
| `test_check.py`: load over the cap is shaved | the required discharge covers the excess; the live loop's tests hold the draw |
| `test_cuts_in_a_roll_out.py`, and in `test_no_sum.py`, discharge for silent farms under a cut below the firm cap | **Weaker.** A reserve never asks for discharge, and such a cut is outside the fault model. The test now wants no charging, no discharge and a page |
| `test_no_sum.py`: silent farms that hold no more than their part cost the others nothing | gone: with no sum every farm counts as holding the week's highest. Charging must still fit, with and without a sum |
| `test_changed_rosters.py`: a lower listing; fallbacks of two ages | the same faults, with two more. The least use of the cap is 0.6 and 0.5 where it was 0.7, since the guard is now two connections. The upper bound of the second is 800 kW lower, for that guard |
| the same file: a lowered battery is released after a week | **Weaker** in saving only: it is reserved for until the farm is back |
| the same file: a new owner keeps the candidates' design event | gone: the sum no longer depends on the design event |
| the same file: a deep cap is kept by discharge | no charging, and a required discharge of all import |
| `test_fallback.py`: long-absent farms are listed | every farm that is left out of a sum is listed at once (`test_bids.py`, `tests/protocol/test_farm.py`) |
| `test_load_alarms.py`: a rise pages once it has lasted; a jump is told | gone with the last hour's rise and `load_jumped`. The live loop pages on the measured draw. The test of noise went from 95% to 98% of the cap |
| `test_over_listing.py` | the same cases, on real farms. Making room at once in the search is gone |
| `test_reported_peaks.py`: a new load's hours don't show | Within the connection nothing shows until midnight, which is stricter. Beyond it the case was an open bug, and now passes with **another second load**: one whose running highest rounds to the same powers of 2. A larger load still shows as larger |
| `test_todays_rise.py`, `test_terms.py` | gone with "today". That every term has words is in `test_check.py` |
| `tests/live_loop/test_bids.py` | `tests/limits/test_bids.py`. A sale must fit the week's mean, and no longer each day, as P3 is now stated. A farm with no bids has its fallback allowance, and one that waits keeps its award |

## Elsewhere

| was | now |
|---|---|
| `protocol/test_local.py`: the baseline, the back-off, and the claim in the firm limit | the fallback's ceiling on random days; the claim in the bids' ceilings. One bound of 10 kW gained 1e-6 for 32-bit rounding |
| `protocol/test_overrides.py`: `go-back` restores an allowance; the live loop is warned of the end of a fallback | it restores parameters, and the allowance is checked afresh. Grants need no warning |
| `protocol/test_first_round.py`: no slot closes | every slot has headroom, and the first round sells it |
| `protocol/test_{boot,heard_caps,lost_rounds,replica_list}.py` | Their farms now have stated connections, and some feeders a higher cap or a lower design rise. Otherwise the guard leaves no fallback allowance, and "does not charge" would be true anyway |
| `protocol/test_honest_farms.py`: messages of 0.1.0 and 0.2.0 | messages with another `sum_format` |
| `learning/test_rules.py`: no check, and false peaks | moved to `tests/limits/test_{check,load_alarms}.py` |
| `farm/test_records.py`: the last hour's draw after a restart | gone: no sum has it |
