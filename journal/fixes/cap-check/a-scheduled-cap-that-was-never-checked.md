# A scheduled cap that was never checked did not send farms to their shares

Date: 2027-01-06. Area: cap-check. Test: `tests/protocol/test_heard_caps.py`.

**How it showed.** An independent check of the coordinator scheduled a cap for the next round, and killed two of three replicas before that began. From the cap's start the farms
stopped charging, but their charged batteries did nothing: 312 kW under a cap of 150, until two rounds had passed (ORD-4).

**Cause.** The order to fall back is given only for a cap that starts before the next round can check it. For a later one, that round was trusted to end. A farm that found
itself under an unchecked cap only charged less.

**Fix.** While the cap in force is lower than its outcome was checked for, a farm acts as in fallback, and `farm status` says why.

**Test.** `test_it_keeps_to_its_scaled_share…` in `tests/protocol/test_heard_caps.py`. Three tests in `tests/farm/test_loop.py` and `test_round_start.py` had asked for the
old behaviour, a draw of 40 kW under such a cap, and now ask for the scaled share, which is lower. An independent check found that they then no longer pinned the fallback allowance, so
`test_under_an_unchecked_cap_the_fallback_allowance_binds…` does. It also found that the fix [ended a required discharge](../farm/shares-that-ended-a-discharge.md).

**Cost.** Batteries discharge to their shares in that time, which costs saving. It was not measured.
