# A connection that was lowered in mid-round hid load from the check

Date: 2027-01-06. Area: cap-check. Test: `tests/hostile/test_shares.py`.

**How it showed.** Found by an independent check on the real programs. Four farms that draw 600 kW were listed at 60 kW during a round's upload window. The round was published, and the feeder drew 102% of its cap (P3, RND-10).

**Cause.** The farms clipped their draws to the new listing at once. The owner took those, but checked by the round's old listing, so it reserved nothing for load beyond it.

**Fix.** A draw for a smaller import than the round's listing is taken only if the peaks in that farm's update fit within it. Otherwise it is `stale`: the farm is reserved for as absent, and is not named.
The case was run again once. The four were left out, and the feeder drew 64%. They were in the next round's sum.

**Test.** `test_a_farm_whose_connection_was_lowered_in_mid_round…` in `tests/hostile/test_shares.py`.

**Cost.** Such a farm misses that round's sum, as does one with a lowered listing that sent no peaks in the round. If under 8 are left there is no sum.
By the code, so does a farm with no stated connection whose share is withheld, if it sent no peaks or they don't fit what its battery alone suggests.
