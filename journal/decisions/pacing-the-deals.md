# Pacing the live sum's deals

Date: 2027-01-09. Area: live-loop.

## The problems

- [A keeper that restarted stayed seated](../measurements/the-promise-check-repeated.md), so a second failure in its group stopped the sum for 21 s.
- [250,000 farms never recovered from a cold start](a-hundred-thousand-farms-live.md#what-gives). Every farm was asked for 15 KB at once, ticks queued behind that, keepers seemed to fail, and feeders were dealt again.
- With two of five replicas off, 100,000 farms had a turnaround of 31 s and a gap of 49 s, against 15 and 30. The 110 feeders were dealt about 200 times.

**Profile and roofline of the last.** Every feeder had an owner after 5 s. Then the twelve relays were 80% busy for 30 s, which is 7 ms for each farm that moved.
Handshakes took 18% of their samples, other TLS writes and reads 23%, the WebSocket's upgrade and messages about 17%, and sketches 6%. Nothing stands out, so the cure is fewer messages.
[The work that can't be avoided](a-hundred-thousand-farms-live.md) is about 10 s of 24 cores, after the 3 to 13 s in which a farm notices.

## What changed

These figures are from the real machines on the tests' modelled network. Each case exercises one change.

| change | case | before | after |
|---|---|---|---|
| Deal as soon as a keeper comes back without its shares | a second of its group falls silent 11 s later | a gap of 22.1 s | 10.9 s |
| A worker awaits only as many stocks as came in the last 0.5 s, or 256 | 180 farms on a link of 3 stocks a second, with 8 for 256 | replies wait 60 s; first sum at 60 s, with every farm | 2.7 s; first sum at 13 s, and every farm at 63 s |
| An early tick waits for a pause in arrivals, and for the last tick's sum | 120 farms trickle back in 24 s | 8 ticks in 40 s | 4 |
| No stock is asked for while its epoch has failed | a farm connects just after two keepers go | 2 stocks | 1 |
| A tick closes 0.1 s after 98% have reported, unless a known slow farm is missing | one of 100 is silent | 1.1 s to the sum | 0.3 s |
| While 1% of farms report a tick late, a silent keeper gets a tick more | see below | 8 to 10 deals an hour | 1 to 2 |
| A relay spaces its farms' pings, to 1,000 a second in all | 8,000 farms that wait for a round | about 5,000 a second | 1,000; both calculated |

**What they cost.** One farm's restarts earn three deals, and then one in four hours, or 3 MB a month. Beyond that it keeps its empty seat until the next deal, but only where no farm could replace it.
Restarts never take the last saved deal, so many keepers that restart within minutes can still leave one waiting. A farm that turns slow is carried for one tick.
On a feeder with many late lines, two keepers that really fail leave a gap of 32 s, not 22. A crowded relay that dies just after a ping is noticed up to 9 s later in a round; a missed tick is noticed as soon as before.

**Two mistakes.** The first window let a new epoch take over after three ticks, before its farms had all been asked. And farms that had fallen silent filled it, for 5 s at a time. They are now asked once they report.

## Why the promises hold

Every change decides only when the owner asks for something. Farms and keepers enforce the rules that privacy rests on, and their part of the protocol is unchanged:
each stock is new and random, a pad is spent once, and a keeper answers a tick once, over at least 8 fresh farms and half. The owner still puts a tick to one epoch only, so no tick has two sums.
A farm that waits for its deal is absent, and is reserved for. A working epoch is kept until its successor has been dealt, or its pads end, so pacing drops nobody from a sum.
One farm holds one place in the window for each epoch, can hold a tick for no more than the old second, and can't alone make the owner patient.

## Late replies

5% are 11 to 15 s late; 100 farms for four hours, on seeds 0 and 1.

| | ticks with a sum, if reports are late | if keepers' answers are too | deals an hour, in the latter | gap when two keepers fail on sound lines |
|---|---|---|---|---|
| before | 97.0, 96.0% | 88.0, 88.2% | 10.2, 9.2 | under 25 s |
| always wait a tick more | | 92.6, 91.1% | 2.2, 1.8 | 32 s, so grants lapse |
| **only while many are late** | 98.3, 97.6% | 93.1, 91.1% | 1.5, 1.8 | under 25 s |

A keeper misses a tick with a chance p, of 5% or 9.75%. Three groups then all have two answers in (1 - 3p² + 2p³)³ of ticks, which is 97.8% or 92.2%. So both are at their ceiling, and **the second misses 97%**.
Larger groups would raise it, but would make an accomplice in every group likelier.

## Failover on one machine showed no gain

`benchmarks/scale` with `--pause 2`: 4,000 farms on three cores, and five replicas sharing a fourth. Seconds at p99, one run each, on a busy machine.

| | turnaround | longest gap |
|---|---|---|
| before | 16.6 | 25.2 |
| the first four changes | 20.6 | 28.3 |
| all, while tests starved the farms' cores; six of eight rounds were refused | 58 | never, for 44% |
| 2,400 farms: before | 12.3 | 15.5 |
| 2,400 farms: all | 12.0 | 16.7 |

At 4,000 the new code was the slower, though the two runs' feeders had different owners. At 2,400 the median from a tick to its signal fell from 0.50 to 0.23 s. With 1,300 farms on a relay and no limit on the network, this is not the overload that the changes are for.
**So the targets of 15 and 30 s are not shown to be met here, and 250,000 farms were not run again.**

## Not built

| design | why not |
|---|---|
| A new owner carries on with the old pads | The 99th percentile is a farm whose relay died, with its share. And losing two replicas of five takes two keepers of some group on most feeders |
| Resuming TLS sessions | At most the handshakes' 18%, and replicas would have to share a ticket key, which a stolen one would keep |
| A standby connection, over which a farm hears that its relay is lost | The only design that could meet 5 s for a paused replica. It doubles the relays' connections, and its keep-alive costs about 11 MB a month. With two replicas off, a tenth of farms lose both |

## Found afterwards

An independent check gave one farm in a branch of eight, among 100, up to 0.4 s of jitter. Closing early then left the branch out of 12 sums in 60. A tick now closes early only if every section can be summed, and it is left out of none.

When a third of 24 farms were killed and started again after 120 s, the batteries then used 65% and 70% of the room, against 78 to 83% in three runs of earlier commits. There was no breach.
The likely cause is that no deal followed the kill, so those farms were carried and reserved for at once, and the regulator paid that back over the quarter-hour. That is not confirmed.
