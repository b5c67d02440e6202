# Relays that hold connections, and add

Date: 2027-01-08. Area: store.

**Problem.** One event loop held all of a feeder's connections and took in every masked word. At 10,000 farms it spent 7 CPU-s in a row after the deadline, and losing it
cost every farm a handshake on one core. Relays that only forward had been built once, and [set aside](../fixes/inputs/the-work-that-was-set-aside.md). We ported their structure by hand, and kept the shares at the relays.

## Choices

| question | chosen | turned down, by argument |
|---|---|---|
| where a relay runs | a process of its own | inside each worker: 80 MB less, but a dead worker would still cost its farms' handshakes |
| how a worker gets into the farms' port | its replica's key, under a certificate that it signs with the farms' authority, checked against the replica list | trusting the replicas' authority there too; a new port |
| when a farm is asked to greet again | as soon as the owner is lost; the relay keeps the `Hello` | when the next owner claims: one more round trip after the takeover |
| who may call a worker dead | every linked relay of a majority of replicas, and only until it stores another heartbeat | any relay of each, for as long as it says so: a firewall would keep feeders moving |
| a silent link inside one replica | 30 beats | 5, as between replicas: a busy lone replica would throw away its own shares |
| whose shares a relay holds | those of farms that the owner has admitted | any certificate's: a relay keeps a farm's first share, so a forged one would shut the farm out |
| a farm's next relay | dials side by side, each keeping its place | one at a time with doubling timeouts, which let a hung owner hold a farm for 120 s |

## Measured

`benchmarks/signal 900 --no-traffic --processes 3`, on four cores of a shared machine. Seconds from the fault until 99% of farms hold the new owner's signal; every fault is listed.
The runs were not alternated. The old code had those cores nearly to itself, at a machine load of 16 to 20. The new shared them with cluster tests, at 56 to 76.

| | before | relays | relays, an early tick, and the failed address dialled last |
|---|---|---|---|
| the worker is killed | 3.6, 2.6 | 1.9, 1.7 | |
| its replica is killed | 3.9, 2.9 | **12.5**, 1.5 | 3.6, 1.3, 2.0 |
| its replica is paused | 10.7, 9.7 | **26.7** | **13.5**, 7.3, **11.4** (medians 6.8, 7.2, 11.1) |

After a killed worker, the new owner had nine farms in ten and was dealing pads within 0.3 s. The rest is 900 farms proving their pads in three processes.
A relay has 80 MB of its own at rest, and 112 KB more for each farm; the owner about 15 KB for each. Three replicas need about 320 MB more than before.

## Wrong guesses

- **That a quicker takeover is a quicker failover.** Before, all farms came to the new owner together. Now two thirds are there at once, it starts without the rest, and they waited for one or two
  more ticks: longer than a grant lasts. So for 30 s after a failure, eight or more farms with new pads get a tick of their own. Eight, since two sums that close show the difference between them.
- **That a relay with an owner should keep its farms.** The simulator of whole nodes cut a replica off with its owner, and at a heartbeat of 2 s those farms missed the successor's round.
  A relay now sends them on once it has lost a majority's links and its workers miss a heartbeat.

## Missed: a paused replica in 5 s

A farm learns that its relay has gone only from a message that doesn't come. Ticks are 10 s apart, so it leaves 3 to 13 s after the fault. That is the floor, whatever the replicas do.
It now applies to the farms on any paused replica, not only the owner's. A keep-alive every 2 s would meet the target, for roughly 150 MB more a month on each line (calculated), which is
the whole budget. It was not built. In a round, where it costs little, a farm now pings after 1 s and leaves after 3, not 10.

## Roofline and profile

A message costs about 10 µs to send over TCP, and 20 to 25 µs to send and be answered in C with TLS. In the run above, 22 s with one round and two ticks cost the three relays 1.65 CPU-s
and the owner 1.3, or 1.8 and 1.5 ms a farm, standing costs included. So relays spread the work, and **save none**: 0.35 ms a farm and round is missed.

Samples of `benchmarks/round 900 --no-ticks`, of the time with Python's lock held (298 in relays, 225 in workers):

| | relays | workers |
|---|---|---|
| writing to links | 21% | 4% |
| writing to farms | 21% | |
| aiohttp's reading | 11% | 5% |
| decoding | 4% | 7% |

Farms' messages come one at a time, so most batches hold one, and each costs a second send. Pacing links by 8 ms [saved only 5%, and slowed rounds](partial-sums.md).
**picows was not tried.** In probes it was 1.5 to 2 times as quick on messages, with no limits on peers. Here it could take
the 11% of reading and some of the writing, and the limits would have to be rebuilt on it.

Two changes were not timed by themselves. The garbage collector, which had paused a round for 190 ms, now skips all that was loaded at the start, and runs about a thirtieth as often.
And feeders' deadlines are spread by 0.3 ms a farm, which can show only with tens of thousands of farms.
