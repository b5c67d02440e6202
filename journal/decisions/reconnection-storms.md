# Reconnection storms, and a paused replica

Date: 2027-01-08. Area: store.

## Two collapses

**10,000 farms never connected.** `benchmarks/round 10000`, on five cores of a machine with a load of 130, had opened no round after four minutes. The relays had twelve times the workers' samples, nearly all in handshakes.
A relay allows 512 at once. When full, it ended any that had taken 2 s, if its address had the most. That is meant for a stranger who stalls them. But all these farms had one address, as many do behind a
mobile carrier's NAT. So each was ended for the next, and dialled again.

**100,000 farms lost a round to a power cut.** Two of five replicas lost power, on separate machines. 109 of 110 rounds ran out of time, and the median farm had no signal for 72 s.

| seconds after the links to the two fell silent | the survivors' logs |
|---|---|
| 0 to 5 | 43 feeders are taken over |
| 5 to 20 | 107 new deals of the live sum, at 15 KB a farm |
| 8 to 31 | etcd has a quorum for only 4 s. It needs all three survivors, and even their supervisors often can't reach each other within a second |
| 25 | every worker leaves its feeders, so **every relay hangs up on all its farms** |
| 30 to 110 | 110 takeovers, and 100,000 farms dial three replicas, each on several connections at once |

The first guess was that busy relays had dropped links to healthy workers, since 408 were lost. Every one of those led to one of the two dead replicas.
Our processes used only five of each machine's eight cores, so the lapse of the quorum was probably the network's. We did not prove that.

## What changed

| change | why | shown by |
|---|---|---|
| A full relay ends a slow handshake only for an address with under half as many | A crowd gains nothing by displacing itself | a test; and those 10,000 connected in 140 s, at a load of 110 |
| It closes a waiting connection whose client has gone | A farm that waits dials other relays too, and each dial cost a signature | a test that counts handshakes |
| A relay that is linked to most replicas keeps its farms while none has a quorum | Any quorum would include one of those, so no relay could do better | a test |
| A worker with no store keeps its feeders for 0.5 ms a farm in the cluster, if that is over ten heartbeats | The fence and the lease stop it anyway. Leaving costs every farm a deal | argument |
| Feeders are rebalanced only after 2 ms a farm with the same workers, and a minute more after a loss | A move costs a deal too. With no such minute, 2,000 farms saw one 4 s after a takeover | tests |
| Relays run at niceness 3 | etcd and the workers go first | not measured |

My first version still let an address displace itself once no handshake had finished for 10 s. The 10,000 again never connected: each handshake that was ended fed the starved farms another to work on in vain.
The price of dropping that is small. A farm that shares its address with a stranger who stalls handshakes waits 20 s for each 512 ahead of it, not 2.

They were not timed one by one, which would take a run on separate machines for each. With them, four workers a replica and farms that ping less, the same cut lost no round.
But turnaround's p99 was 36 s and the longest gap's 50 s, against targets of 15 and 30.

## The price of a handshake

In that run the twelve surviving relays were busy for 35 s, while about a quarter of the cores were idle. In C, 40,000 handshakes would take them 4 s.

| change | gain by itself, on one machine |
|---|---|
| A relay finds a key among the registered ones by bisection. It had scanned 1.2 MB | the scan took 0.37 ms at 100,000 farms |
| OpenSSL's part of a handshake runs in a thread, and 16 are let in at a time, not 8 | the event loop's part fell from 2.3 and 2.2 ms to 1.2 and 1.5. The total rose to 2.5 and 3.0 |

So the thread pays only where cores are free. What is left in the loop is spread over aiohttp, sockets and the certificate.

## Why a paused replica takes 3 to 13 s

A farm expects a signal every 10 s. It pings when one is 1 s late, and leaves 2 s later. So it leaves 13 s after its last signal, wherever in the tick the fault fell.
`benchmarks/signal 300 --no-traffic --faults pause-replica --repeats 5`, at a load of 100:

| seconds, for 99% of farms | | | | | |
|---|---|---|---|---|---|
| from the fault to the new owner's signal | 8.3 | 5.1 | 4.3 | 3.1 | 3.1 |
| from the last signal to that one | 14.1 | 13.6 | 13.5 | 9.0 | 4.4 |

The takeover takes 3 s, and the handshake, the deal and an early tick about one more. In the last two faults the paused replica evidently held no farms, since they had left it in an earlier one.
What a grant must outlast is the second row, against 25 s. So the spread of 7 to 13.5 s that was reported earlier was the tick's phase, and no fault.
A keep-alive every 2 s would halve the gap and [use up a farm's data budget](relays-that-add.md). Shorter waits would save 2 s at most, and send farms away from relays that are only busy. Neither was built.
