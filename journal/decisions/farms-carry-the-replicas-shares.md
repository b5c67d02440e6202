# Farms carry the replicas' shares of their pads

Date: 2027-01-10. Area: live sum. Test: `tests/secagg/test_live_takeover.py`, `tests/schedules/whole/test_carried_shares.py`.

**Problem.** Relays held 10.75 KB of each farm's stock, and the owner held the stocks' numbers, the last reports and the tick. So a lost relay made its farms deal again, and a new
owner made all of them. Each first needed a handshake and a greeting. At 100,000 farms, signals stopped for 49 to 93 s after two replicas were lost, and a grant lapses after 25.

**Options.**

| | a failure costs | price |
|---|---|---|
| copy each stock to three replicas | nothing | 32 KB a farm, and rules for placing and repairing the copies. Not built |
| **farms carry the share, under the owner's tag** | nothing | 36 bytes a report, 3 KB a deal, and an hour's secret in the store |

**The rules, and why.** Each has a test.

- A farm holds tags for the whole epoch, so a report for a later tick than the owner's is dropped.
- Ticks outlive owners, whose clocks may be 120 s apart. So a new owner takes the median of the farms' timers, and ticks go by its uptime. That estimate can be late by any delay
  on the way, so no increment is given until most reports name the new owner's timing.
- One member's answer opens its group, so two owners could open one tick twice. Every relay is told of each tick that is asked, and no owner asks without its lease.
- The tag key undoes the range proof. So the record is in no backup, and names the signed replica list, the recovery and the roster.
- An inherited epoch takes no stock, since a keeper that missed a batch could never get it. A farm that restarts after a takeover therefore costs one deal.
- A farm may report with no session, so two more reports no longer prove that it heard of an absence. Its answer to the next `Open` does, and that needed no new message.

**Measured,** on a busy machine with four cores.

| real programs, 12 farms, no meter | faults | deals | grants that lapsed |
|---|---|---|---|
| 3 replicas | the owner's paused twice, and killed twice | 0 | 0 |
| 5 replicas | the same | 0 | 0 |
| 3 replicas, farms of the last release | the owner's killed, and then each farm upgraded | as before | 0 |

With 300 light farms, one of three replicas paused, and then two of five: no grant lapsed, all 100 sums of each run were exact, and the longest gap was 10.8 and 10.0 s at p95.
Each epoch was taken over 0.6 to 0.7 s after its feeder. A gap depends on where in a tick the failure falls, and these are single runs.

Carried shares alone, with reports on the farms' connections and no datagrams: 200 light farms, one of three replicas paused. No grant lapsed, all 59 sums were exact, and the longest gap
was 18 s at p95. With nothing to replay, the new owner waits for the next tick's reports.

| the machines on a modelled line, 5% of replies 1 to 12 s late | polled | carried |
|---|---|---|
| 60 farms, 20 hours: ticks with a sum; gaps over 25 s; deals an hour | 99.3%; 2; 1.6 | 99.2%; 4; 1.7 |
| 900 farms, 2 hours, all over TLS: a farm's month | 77 MB, with 4 deals | 101 MB, with 5 |

Of those 24 MB, reports are 10 and tags are 6. Most of the rest is the fifth deal.

**What failed.**

- A keeper was there only if it reported. Two of a group that each lost one datagram then forced a deal: 9 in a run that needed 2. Its answers now count too.
- The timing of an early tick can overtake the tags. Farms knocked, and the sum opened over the first 8 that reported again. The owner now waits for those whose tags are on their way.
- Dealing 60 ticks early makes renewals 11% more frequent, and each dropped the farms that were being carried. A renewal now waits for those too.
- The privacy test's model was changed to match, and its two seeds then failed by 0.002. Over ten seeds, the live sum's lead over a meter was 0.034 and 0.009 in the old model,
  and 0.034 and 0.007 in the new. One seed varies by 0.05, which is the test's whole margin, so it now takes all ten.
- With polls gone, a farm that got no signal had no heartbeat, and stayed on a paused relay for a minute. The empty reply to its datagram is now that.

**What was left.** An owner that was cut off between a tick's reports and its entry could ask about the same tick as its successor. [Relays now reserve each tick](relays-reserve-each-tick.md).

**The last release's sum** shares the deals, keepers and stocks' checks, and has the rest in `live_sum/polled/`. The kind that is wanted is dealt beside the other. Stopping one before
dealing the other would be simpler, but a deal can take longer than a grant lasts.

**Tests that changed.** The live sum's tests now run on the carried kind, and `test_polled_sum.py` keeps the polled kind's, among them all six of `test_live_relays.py`, under their old names. Three differ in more than names:

- A farm that reconnects reports at once, so one on a slow line is 1 tick old where it was 2.
- New ranges are given in mid-tick, since the tags take one more message.
- The wall clock is set back on whole nodes, since the machine no longer reads it.
