# One silent farm on a small branch held the check

Date: 2027-01-09. Area: cap-check. Test: `tests/protocol/test_sections.py`.

**How it showed.** Found by an independent check of the rounds. One of 18 farms was paused, on a branch of nine. The check took 5.2 s, against about 1 s with no branch (RND-11).

**Cause.** The check waited out the grace period for any farm whose section had eight answers or fewer, in case one of those then failed its proof.

**Fix.** It waits so only where the whole feeder would have no sum.

**Test.** `test_one_silent_farm_on_a_small_branch_holds_the_check_no_longer_than_any_other` in `tests/protocol/test_sections.py`.

**Cost.** On a branch of exactly eight, a farm that is slow for the first time costs the branch that round's awards. It is waited for from then on.
