# Relays reserve each tick for one owner

Date: 2027-01-10. Area: live sum. Test: `tests/secagg/test_live_takeover.py`, `tests/schedules/whole/test_two_owners.py`.

**Problem.** An owner told every relay of a tick, and sent its entry without waiting. Cut off at that moment, it reached only its own relay, which has one keeper of each group.
That opens a sum. Its successor heard of no such tick, and asked the other six. The two sums showed any farm that only one of them counted (P5).

| option | price |
|---|---|
| A new owner never asks about the tick that is running | A takeover of over 7 s, just before a tick, leaves 30 s between signals, so grants lapse. Calculated |
| Ask only after a fresh read of the fence | Up to a second more in every tick, and it misses an owner that is cut off from relays alone |
| **Each relay reserves a tick for the first owner that asks, and an owner needs a majority of the replicas** | One round trip between replicas in each tick, and one small answer from each relay |

An owner that has never had an answer from a majority needs all the replicas that have answered. So a co-op whose firewall keeps workers from other replicas' relays still has sums.
There the successor hears from no majority either, and waits for a tick that began after the last owner's lease.

That left a leak. If only the old owner's replica was behind the firewall, its successor did hear from a majority, which knew only of an earlier owner's ticks. Both then asked about one tick, as a test showed.
So an owner that has reached too few relays also stores each tick in its `SumRecord`, under its fence, before it asks. That is one more write a tick, for such owners alone. Trusting only relays that had seen the previous tick needs no write, but would lapse grants after a slow takeover.
In the other direction, such an owner still relies on its estimate of when a tick began, which is late by as long as farms' reports take to reach a relay.

A second leak showed on a narrow link, where keepers logged two entries for one tick. Replicas had two relays each, and links were being lost. Each owner had a majority of the replicas, by different relays.
Now only a replica's first relay reserves ticks. While that relay is down, its replica does not count, as if it were down too. A majority of each replica's relays would also do, but owners would have to agree on how many there are.

A third came with [ticks that are shortened](feeders-that-tick-together.md). An owner that was cut off from one relay brought a tick 5 s forward, summed it with the other relays' farms, and died. Its successor reached only that relay, whose farms had missed the new timing.
By their clock the tick began after the lease, so it was summed again. Now an owner with no majority's word passes over any tick that began within a tick of the lease's end, and begins the next at once. That costs a round trip to the farms; waiting a tick would lapse grants.
It assumes that the farms it hears are less than a tick behind the last owner. Joining a group moves them by less, and so does an early tick, but the two together could move them by more if the farms miss every timing of both.

That wait used to be only for an inherited epoch. A new owner that dealt afresh could use its predecessor's last tick before any relay had answered (live schedule 282). It now waits too.

An owner that has reached a majority of the relays and then loses them opens no sum until it has them back or is replaced. That takes faults on most replicas, or a cut that deposes it.

**A test that changed.** `test_a_new_owner_does_not_ask_about_a_tick_whose_entry_the_last_one_sent` has links that take 2 s each way. So it runs 4 s longer, for the same two sums. In its two cases with no majority's word, their numbers are now one higher.
