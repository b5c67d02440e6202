# A cheating owner could read a farm's draw at once

Date: 2027-01-09. Area: cap-check. Test: `tests/secagg/test_live_hostile.py`.

**How it showed.** Found by an independent reading of the known limits. An owner deals the other farms ranges of no width, and polls one sample until the noise has averaged out.

**Cause.** Farms answered at any rate, and keepers counted any range.

**Fix, in part.** A farm gives twelve values at once, and then one in nine seconds by its own clock. One in ten would never earn back the early ticks after a failure. Keepers don't count a draw whose range has no width.

It can't be ended. The owner also tells farms their listings, so it can deal ranges that are narrow, or that lie above every draw. Keepers that refused narrow ranges would refuse honest homes beside a factory. A cheat now needs an hour for what took seconds, and gets a mean.

**Test.** `test_an_owner_that_polls_without_pause_gets_few_values_of_one_sample` and its neighbour in `tests/secagg/test_live_hostile.py`.

**Cost.** None.
