# Keep full made no bid

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_keep_full_bids.py`.

**Found by** an independent check of the pages. A farm that was to keep full got 0 kW for 13 minutes, while a neighbour charged at 78 kW for price alone.

**Cause.** Bids were planned from prices, and only the control step knew of the wish.

**Fix.** It bids at every price for the power that would fill it in an hour. The ceilings on bids still apply, so it takes no more than any farm may.

**Cost.** Its neighbours get that much less. The bid takes effect with the next round.
