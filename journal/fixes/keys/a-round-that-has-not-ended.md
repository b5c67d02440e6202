# A round that waits for signatures has not ended

Date: 2027-01-05. Area: keys. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** An independent check held two signers up. The API listed round 2 as `unsigned`, just as it does a version that is given up for good, and later as `published`: two
outcomes for one round (RND-3). By its code, the page kept the first answer until the next round.

**Cause.** One word stood for an ending, and for the wait before one.

**Fix.** The API leaves such a round out, and calls it undecided, until it has ended. `lowmere rounds`, `why` and the page ask for it with `waiting=true`, since an operator must see where the rounds
have stopped. They show it as `waiting`, or "has not ended", which is no outcome. The page reads it again each time.

**Test.** `test_a_round_is_given_no_outcome_until_it_has_one_that_stays`, in `tests/coordinator/test_stored_versions.py`.

**Cost.** Two routes have one more parameter.
