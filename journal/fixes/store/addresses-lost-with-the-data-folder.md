# A farm that lost its data folder never found replicas that had all moved

Date: 2027-01-09. Area: store. Test: `tests/farm/test_after_a_boot.py`.

**How it showed.** Found by an independent check of the operator's tools. Every replica was moved, and a farm then came back with no `data`. It reached none.

**Cause.** The addresses that it had learnt were kept only there.

**Fix.** They are kept beside the farm's keys and its replica list. What an earlier release kept in `data` is taken over.

**Test.** `test_learnt_addresses_outlast_the_data_folder` in `tests/farm/test_after_a_boot.py`.

**Cost.** None. An image of the whole farm from before every move still needs one address that has not changed.
