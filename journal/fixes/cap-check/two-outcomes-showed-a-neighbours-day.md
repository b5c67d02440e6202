# Two outcomes showed a neighbour's usual day

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_load_shape.py`.

**Found by** an independent check of privacy. One of ten equal farms lost power for a round. Another subtracted the two outcomes on its own disk, and found 17 or 18 of its 18 busy quarter-hours.

**Cause.** `headroom` was the round's summed mean load by quarter-hour, scaled and unrounded. The fallback allowance and its slope were the summed worst day. `required_discharge` and `export_room` were the mean again, under a cut or an export cap.

**Fix.** All five take their detail from one sum, and a sum over other farms moves them only by four hours at a time. [The decision](../../decisions/limits-from-one-load-shape.md) has the options, the cost, and what still shows.
