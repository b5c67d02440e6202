# A feeder without farms kept the co-op at "Rounds are NOT running"

Date: 2027-01-06. Area: clocks. Test: `tests/coordinator/test_feeder_without_farms.py`.

**How it showed.** A feeder was added whose farms would come later. All replicas were down for 140 s, with rounds of 10 s. The other feeder published again,
but `status` raised `clock_wrong` and exited with 3 until someone ran `confirm-clock` (USR-4). Found by an independent check of the coordinator.

**Cause.** An owner skips rounds only if [its farms' clocks agree](../../decisions/wrong-clocks.md), and this one had none to ask. That hold was told as a stoppage, though there was nothing to run.

**Options.** Both ways to open its rounds would weaken the guard, by argument; neither was built.

| option | why not |
|---|---|
| Ask nobody if the roster is empty | Under a wrong clock its rounds would vouch for that time to the API, and farms that joined would publish from the future |
| Go by another feeder's rounds | If that feeder's farms share the wrong time, this one's would later find an ordinary round, which asks nobody |

**Fix.** The guard is unchanged, so the rounds still wait for the feeder's own farms, and go on by themselves once most of those agree. The wait is no longer a stoppage if the feeder has never had enough farms
or has none installed, fewer than 8 have told their time, and another feeder that has farms is running. Then no round could publish anyway, and the clock is vouched for.

In a rerun, `status` exited with 0 after the outage. Eight farms were then added and started, and their feeder published with no `confirm-clock`.

**Cost.** `FeederProgress` gains a field at its end. An older owner doesn't write it, so its feeder raises the alarm as before. While it waits, such a feeder records no refused rounds.

**Test.** `tests/coordinator/test_feeder_without_farms.py`.

## Still open

If no feeder has farms running, nothing tells an outage from wrong clocks, and `lowmere farms add` is refused meanwhile, so the operator must be told.
So too if the feeder has a meter: without rounds its readings would in time be judged by old caps.

**Tried since**, on the test's scene: an owner that hears from no farm for a while goes on by its own clock. `status` was then clear, and the API took changes at that time. All 12 farms then came and said that the clock was a month ahead,
and the next round was opened all the same, with no alarm, since it skipped none. Today that round is held. Farms that share the wrong clock, and know better only by their uptime, would publish it (OPS-9). It was not kept.

No rule at the replicas can do better. After a month's outage, and after a reboot under a clock that is a month ahead, their disks and clocks are the same, and only a farm or the operator knows which it was.
A change of caps must be taken after the first (USR-4), and refused after the second, where it would drop caps that are still in force (OPS-9).
Only clearing the alarm would pass the test, but would hide that such changes are refused.
