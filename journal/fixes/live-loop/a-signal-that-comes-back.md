# A signal that comes back

Date: 2027-01-05. Area: live-loop.

**How it showed.** An independent check put 250 kW that no round had checked on a feeder of 900 kW, and silenced both meters for 50 s. Farms
[kept to their last signal](a-lapsed-signal.md), at 889 kW. When the meters came back, the draw rose to 903 kW for 5 s. With the controller alone and ideal
batteries it was 944 kW, and 1,245 kW with 550 kW unchecked (SIG-4).

**The cause.** With no level in force, an owner started at as much as the firm allowance gives, taking that for what farms were doing. But they may be keeping
to much less, and the firm allowance has no room for load that its check has not seen.

**The fix.** The first level also fits in the headroom that the meters show, so it is safe whatever farms are charging. Remembering the last level was not enough:
a new owner finds none once the signal has been withdrawn, and farms may have heard different ones. The last two cases above now stay at 883 kW.

**The test** is the first in `tests/live_loop/test_unchecked_load.py`: 1,100 kW without the fix, with one meter or two, and the same owner or a new one.

**The cost.** On a full feeder charging stops as the signal returns, and climbs back within about a minute. If the signal lapses again meanwhile, farms keep to
that low level for the rest of the hour. The saving is measured with [the next fix](../cap-check/an-allowance-that-rises.md). No format changed.
