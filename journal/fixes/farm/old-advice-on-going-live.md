# The status gave a way to go live that was refused

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_program.py`.

**How it showed.** In shadow mode `farm status` said to set `shadow = false`, and the controller then refused to start. Found by an independent check of the farm.

**Cause.** The sentence was older than the rule that a real battery needs a passed check.

**Fix.** It names `lowmere farm check --go-live`.

**Test.** `test_the_status_in_shadow_mode_names_the_way_to_go_live_that_the_controller_takes` in `tests/farm/test_program.py`.

**Cost.** None.
