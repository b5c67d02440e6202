# Shares were scaled by the cap that a branch had in the last outcome

Date: 2027-01-09. Area: live-loop. Test: `tests/protocol/test_restarts.py`.

**How it showed.** Found by an independent check of the operator's tools. Under a temporary cap of 405 kW, a branch's usual cap and its shares were doubled, and farms went by 810 kW. A temporary cap on a new branch scaled no share at all.

**Cause.** A farm heard of a branch's temporary caps at once, but of its usual cap only with an outcome.

**Fix.** A round's inputs carry each branch's usual cap. When that rises under a temporary cap, each farm holds its old part of the branch until it confirms, as it does for a feeder.

**Tests.** `test_a_share_is_scaled_by_the_cap_that_its_branch_has_now` in `tests/protocol/test_restarts.py`, and the second in `tests/deployment/test_branch_changes.py`.

**Cost.** A cut-off farm's part can't be given to others until it is back, or the temporary caps end.
