# A restore brought back the cap of a removed branch

Date: 2027-01-09. Area: store. Test: `tests/store/test_restored_prices.py`.

**How it showed.** Found by an independent check of the operator's tools. `caps list` showed a cap that nothing held, and that a new branch of that name would inherit.

**Cause.** Caps are turned back, and the roster is not.

**Fix.** A restore that keeps the roster leaves out the caps of branches that are not in it.

**Test.** `test_the_cap_of_a_branch_that_has_gone_does_not_come_back`, in `tests/store/test_restored_prices.py`.

**Cost.** None.
