# Bids made no room for load newly reported beyond a listing

Date: 2027-01-05. Area: cap-check. Test: `tests/limits/test_over_listing.py`.

**How it showed.** The test that the search makes room at once for such load was deleted when bids came. Put back, it passed for the firm candidates and failed for the bids' headroom.
An independent review of 2ad6c1b found that the test was gone.

**Cause.** The headroom went by the last sum alone. The sale was still checked with the new load, so the cap was safe, but for one round the bids' ceilings were for room that had gone.

**Fix.** The new excess comes off the headroom, as it does off the firm candidates. No cost was measured.

**Test.** `test_candidates_and_bids_make_room_at_once…`, in `tests/limits/test_over_listing.py`.
