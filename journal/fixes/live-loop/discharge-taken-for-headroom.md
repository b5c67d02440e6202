# Discharge was taken for headroom

Date: 2027-01-06. Area: live-loop. Test: `tests/live_loop/test_farms_that_return.py`.

**How it showed.** An independent check lowered a feeder's cap to 900 kW, beside load that no round had checked. Farms went to their shares, and discharged to keep them.
At the next outcome the draw went from 557 to 912 kW for 4 s. After two minutes with no quorum it went from 253 to 920 kW (SIG-4).

**Cause.** The level started again within the firm allowance and the headroom. The first bound fails with unchecked load, and the second with discharge. Together, neither held.

**Fix.** When farms leave fallback, the level is at most 0 until a reading shows the change. That reading has no charging in it, and no discharge that is about to end, so its headroom is real.

Its author found two more ways in, while tracing this one. Farms that have charged on the bold allowance give that back when the signal lapses or a meter drops out, and stop when it returns:
115% and 139% of the cap in a model. The level now starts from 0 then too, if the bold allowance was released in that quarter-hour. A new owner that finds a record from that quarter-hour assumes so.

Starting every signal from 0 was tried. It took a fifth of the charging of slow batteries in `test_random_changes.py`, and farms that have charged nothing beyond firm have next to nothing to give back.

**Tests.** `test_farms_that_discharged_to_keep_their_shares…` and those after it, in `tests/live_loop/test_farms_that_return.py`.

**Cost.** Each of those changes stops charging for the batteries' response time, and it takes about half a minute more to come back. In the random runs, which change far more often than a feeder does,
prompt batteries charged 2% less and slow ones 7% less. No format changed.

The same fault when power turns cheap [was fixed later](discharge-before-cheap-power.md).
