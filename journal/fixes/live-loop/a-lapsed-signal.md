# A lapsed signal keeps what it withheld

Date: 2027-01-05. Area: live-loop. Test: `tests/cluster/test_live_loop.py`.

## The problem

With [one inequality](../cap-check/one-inequality.md), `tests/cluster/test_live_loop.py::test_with_every_replica_gone…` breached, whether the replicas were killed, paused or cut off.
Two of its 24 farms have no battery, and rise by 180 kW, 15% of the cap, as round 1 begins. The signal holds the cap, and lapses after a quarter of an hour.

A study of that fleet with silent meters shows why. The firm allowance kept 139 to 160 kW in reserve and margin, and the draw reached 1.03 of the cap. Under the earlier
check it reached 0.91. Farms with no battery absorb none of a rise, and this one is beyond the design event.

So the signal was holding farms *below* their firm limits, and its loss made them charge more, on a feeder that was known to be full.

## The options

| option | result |
|---|---|
| A larger firm margin on metered feeders | Not tried. It is one more tuned number, and a larger rise would beat it |
| State a larger design event in the test | Not done: it changes a fault test's workload |
| A farm keeps to the charging that its last signal left it | The test passes unchanged, in all three forms. Kept |

It needs no tuned number and no message, and it can only lower a farm's charging, so P8 stands.

## What it costs, and leaves

After a wrongly low signal, farms charge too little until the next outcome. That cost in saving has not been measured. If the signal is lost before it has shown the rise, as in the
study above, the breach remains. Both are [known issues](../../../docs/known-issues.md).

## The hold ended with the hour

At first it did, since the next round's check sees the load. But that outcome comes some time after the hour, or never. A farm that the signal had left 2 kW
went to its firm 10 kW on the hour, and all do so at once (SIG-4). The hold now lasts until the farm has the outcome of a round that began after that signal.
The test is `test_what_a_lapsed_signal_withheld_outlasts_its_hour…`, in `tests/farm/test_signal.py`. One case of `test_what_a_signal_withheld…` had asked for the release on the hour, and now
asks for it only with a later round's limits.

The cost falls on a farm that is cut off while it is being held back: it keeps to that charging until it is back. Any time limit would only put the breach off.
Three studies of 30 farms, with half cut off in the cheap hours, showed no loss; but whether those farms were being held back just then was not looked at.

An independent check cut off all 24 farms of a feeder for good, during a passing rise in load at those with no battery. It compared this hold with one that ends when fallback begins.

| the rise, as a part of the cap | mean level in the last quarter-hour | saving in the next two days, with the hold | if it ended in fallback |
|---|---|---|---|
| 15% | 0.91 | 1,004 | 1,007 |
| 60% | 0.14 | 558 | 930 |

Neither breached. The hold stays, since a farm can't tell a passing rise from a lasting one, and shares don't bind the farms that rose.
