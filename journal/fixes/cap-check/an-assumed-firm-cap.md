# A firm cap that nobody had stated

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_changed_rosters.py`.

**How it showed.** Found by an independent check of the caps. Farms were cut off, and the cap then fell from 3,000 to 600 kW. They drew 846 kW, with 591 kW of charging.

**Cause.** With no firm cap stated, the fallback allowance was sized for half the cap.

**Fix.** An unstated firm cap is 0. Farms then charge from the grid only under a live signal, and still store their own surplus while they hear rounds.
After lost outcomes, the check still allows for allowances of half the cap, which the last release may have issued.

**Test.** `test_the_true_draw_in_a_roll_out_fits_a_deep_cut_that_some_farms_never_hear` in `tests/limits/test_changed_rosters.py`.

**Cost.** With no firm cap stated, a cut-off farm charges nothing, not even its backup.

**Still open.** A cap below a *stated* firm cap. A farm that is cut off sees the same whether or not that cap came, so it can only keep it by never charging, which is a firm cap of 0. That case of the test is expected to fail.
