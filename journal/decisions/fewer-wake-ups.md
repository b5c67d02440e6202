# The replicas' CPU: fewer wake-ups, and fewer requests to the store

Date: 2027-01-08. Area: store.

Unless it says otherwise, each figure is from one run on five cores of a machine with a load of about 100, with old and new side by side. Trust the ratios.

## Roofline and profile

A round is four messages to a farm and three from it. In C with OpenSSL, one each way took 16 to 25 µs when replies came together, and 54 µs when each woke the process.
A handshake took 1.24 ms, and 5% of farms make one in a round. With [the pure machines' 60 µs](partial-sums.md), that is about 0.2 ms a farm and round, against a target of 0.35.

In a round of 2,000 farms, py-spy found the relays writing to links in 27% of samples, and to farms in 12%. Most batches on a link held one message.
Between rounds, the workers' largest cost was HTTP to etcd, and etcd took half of all the CPU. So both costs are paid for each wake-up, not for each byte.

## Relays

| one relay with 1,200 farms | ms a farm that a round adds | ms a farm and tick | batches to the owner in the round | kept |
|---|---|---|---|---|
| before | 0.93 | 0.086 | 5,400 | |
| **it pauses for 10 µs a farm, 20 ms at most, whenever it has caught up** | **0.57** | 0.068 | 890 | yes |
| that, on aiofastnet's TLS | 0.52 | 0.069 | 850 | no |
| that, on [our own transport](a-relays-memory.md), in a later run | no gain | no gain | | yes, for its memory |

[Pacing only the links](partial-sums.md) had saved 5%, since the relay still woke for every farm. A pause delays a reply by its length, so a relay with under 100 farms makes none, and nor does one with handshakes waiting.

picows was tried on 2,000 connections with no limits on peers, and no relay behind it:

| µs for one message each way | replies together | spread over 2 s |
|---|---|---|
| our gateway | 47 | 87 |
| our gateway, pausing | 44 | 62 |
| picows | 31 | 71 |
| picows on aiofastnet | 23 | 64 |
| C | 16 to 25 | 54 |

It would save about 16 µs on each of three messages, which is under a tenth of a relay's round. The limits on size and rate would have to be rebuilt on it, so it was not taken.
A broadcast was already encoded once, and crossed each link once.

## The store

| change | requests before | after |
|---|---|---|
| A read asks only the voter that confirmed the last one, unless that is 50 ms late | 4 with three replicas, 6 with five | 2 |
| One read renews the signal's lease for all of a worker's feeders | a read a second for each feeder | for each worker |
| After an operator's change, an owner reads everything at once, and acts only on what differs | 4 reads for each feeder | 1 |
| Only the leader compares the store's copies every 2 s. The rest do at once if any saw a difference, and else every 20 s | 30 a second | 14 |

Those are counted from the code. Together, with the relays' changes:

| | before | after |
|---|---|---|
| 1,800 farms on 18 feeders, ms a farm and tick: etcd; workers | 1.11, 1.12; 0.51, 0.52 | 0.66, 0.84; 0.32, 0.38 |
| 100,000 farms on separate machines, the same | 0.18; 0.16 | 0.07; 0.08 |
| there: farms a core | 17,000 | 33,000 |
| there: ms a farm and round | 2.0 to 2.3 | 1.7 to 1.9 |
| `farms invite --all` at 100,100 farms, s; the old figure is from three cores | 33 | 17 |
| the API's status at 110 feeders, median and worst, s; likewise | 0.10, 0.97 | 0.08, 0.40 |

The second large run also had four workers a replica, not six, and farms that ping less. **A round's 0.35 ms is missed by five times.** Relays take 0.9 of it there, workers 0.5 and etcd 0.23.
With 110 feeders on 20 relays, a batch holds few farms of any one feeder. Sending each feeder's farms to one relay on each replica would cure that, but 10,000 farms would then share five cores.
No function now has over 6% of a worker's samples. A round is under 2% of an hour's CPU, since the ticks are the rest.

Telling owners which feeder a change was for would save the last read, but an owner that was wrongly left out would miss an emergency cap. `invite --all` misses its 10 s: the command itself [takes 20 CPU-s](../fixes/store/waits-and-standing-still.md), so it needs three free cores.

## An idle hour

| 900 listed farms, CPU-s | etcd | supervisors | the rest | all | GB written |
|---|---|---|---|---|---|
| 0.4.1 | 841 | 171 | 177 | 1,189 | 1.34 |
| before these changes, three minutes earlier | 562 | 184 | 260 | 1,006 | 0.58 |
| now | 454 | 123 | 221 | 798 | 0.51 |

That is 0.67 of 0.4.1's CPU, and **misses the target of 0.3**. The writes miss theirs of 0.1 too: they are 0.38 of this sample of 0.4.1, and 0.11 of [the last](../fixes/store/waits-and-standing-still.md).
To find the floor, we froze one kind of process after another:

| still running | CPU-s an hour |
|---|---|
| everything | 754 |
| no supervisors | 510 |
| nor APIs and signers | 456 |
| etcd alone | 112 |

The target is 357. So Raft and the workers' heartbeats, two a second, exceed it with nothing else running. Only slower heartbeats could meet it, and they would notice a failure later.
