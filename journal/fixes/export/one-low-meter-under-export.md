# One faulty meter convicted both, on a feeder that exports

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_gain_check.py`.

**How it showed.** Found in studies of faulty meters under an export cap. `meter_reads_low` was raised, and awards were withheld, though one meter was sound.

**Cause.** The gain check goes by the higher reading. Under export, that is the one that shows too little.

**Fix.** It makes no comparison while the meters differ and one of them shows export. `meters_differ` is raised as before.

**Test.** `test_one_faulty_meter_on_a_feeder_that_exports_does_not_convict_both` in `tests/live_loop/test_gain_check.py`.

**Cost.** If one meter is reversed, a low second one is not found until the first is mended.
