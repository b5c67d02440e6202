# Rounds that a failure catches

Date: 2027-01-10. Area: rounds. Test: tests/datagrams/test_pacing.py

**Problem.** With 100,000 farms and two of five replicas lost silently, the caught feeders' p99 from a deadline until saved [was 10 to 40 s](a-failure-catches-few-farms.md). The target is 8.
The suspect was again the 4 ms that a connection costs. **That was wrong: the time went in timers.** In the 40 s after such a failure at 100,000, the busiest relay used half a core.

## The limit

A silent replica can't be told from a busy one in under five beats, which is 2.5 s. Loading its feeders takes 0.2 s on a small rig, and about 1 s when a worker takes 44.
A farm's greeting cost its new owner 1.25 ms under a profiler, so perhaps 0.4 ms without, and 2 s for the largest feeder. The check then takes what it does with no fault.
So a feeder that is due as its owner fails needs about 3.3 s if it is small, and 7 s with 4,935 farms. Any other should lose nothing.

## Where the time went

Three sources were used.

- **Real processes:** `benchmarks/scale here 2000 --feeders 40 --light --whole 0 --replicas 5 --pause 2`, on five cores of a busy machine, with each owner's steps logged. Deadlines were spaced 8 times as far apart for each farm, and redials 40 times, so that farms pace themselves as a large fleet's do. With 5,000 farms the load itself was seconds late.
- **A sweep over simulated whole nodes:** ten farms, one of them late, and default timings. The owner's replica, or another, is paused at each of ten moments around the deadline. It shows timers exactly, and found three waits that no real run had shown.
- **The replicas' logs** of 0.7.0 at 100,000 farms, on separate machines.

| step | it took | because |
|---|---|---|
| The takeover | 2.5 to 3 s, and about 4 at 100,000 | Five beats, and loading. Unchanged |
| A farm finds its relay dead | Until 2 s after its deadline, if no tick had shown it | Nothing is due before the deadline, and a tick is missed only after 12 s |
| | 3 to 7 s more, if it had just pinged | It pinged at the deadline, before any check could have come. It then rested for 50 round trips, or for a second for each 1,000 farms on its relay, though those were idle |
| | Up to 5 s more, with no receipt | Its pings had backed off since the round opened |
| | **About 30 s,** within two minutes of a cold start | [Its queued handshake counted as a full line](../fixes/farm/a-queued-handshake-hid-a-failed-relay.md). This is the likely cause of the 37 s at 100,000 |
| The new owner's gathering | 2.5 s after the last farm was back | It waited for uploads, though nearly all were stored |
| | Up to 6 s, if one farm never came | Its lull was half the time since 10 s before the deadline, which was pacing and not a queue |
| A small feeder with too few farms present | The whole round | [It did not wait for those that had just left](../fixes/store/farms-that-had-just-left-were-not-awaited.md) |

## What each change gained

| change | gain by itself | cost |
|---|---|---|
| A farm probes its relay by datagram, 3 s before its deadline | On the rig, feeders due 4 to 8 s after the failure had most of their farms back before the deadline, and not 1 to 2 s after it | A datagram for each farm and round. A ping would cost a relay several times as much |
| With 90% of updates stored, only a farm that has none keeps the uploads open, for 0.75 s from its return | From all back until the check: 2.5 s became 0 to 0.75 | Such a farm's update is lost to the round if its line needs longer |
| The lull counts from the deadline | Only in a test, where the old rule gives 4.5 s and this one 2.5 | |
| No ping until the check is 0.5 to 1 s late, and no rest for the first 0.1 s of a round trip | In the sweep, just before and after these, four moments fell from 7.1 to 9.1 s to 2.6 to 4.3. They were not run apart | A farm on a sound line pings each second while its round is held up |
| A relay's rest goes by the farms that have lately pinged | Only in a test: 7 s became 0 with 500 of 7,000 pinging | In a stall of all rounds, the rest comes one ping later |
| Pings stop backing off near the deadline | Only in a test | Two or three pings from each late farm |
| The first probe waits a second at most | Only in a test, with a handshake of 24 s: under 4 s, where the old rule gives 15 | More probes on a full line |

Together, in the sweep: seconds from the deadline until the last farm had saved. Clocks are out by up to a second, and each case is one seed.

| paused at | -14 s | -9 | -5 | -3.2 | -2 | -0.5 | `Attempted` | `Summed` | `Verified` | `Decided` |
|---|---|---|---|---|---|---|---|---|---|---|
| the owner's replica, before | -0.4 | 3.8 | 0.9 | 3.9 | 5.5 | 2.8 | 2.7 | 2.3 | 6.9 | 3.3 |
| now | -0.4 | 0.2 | 0.8 | 0.5 | 3.1 | 2.8 | 2.2 | 2.3 | 4.3 | 2.9 |
| another replica, before | 1.2 | 1.7 | refused | refused | 2.9 | 2.1 | 1.6 | 2.5 | 2.8 | 5.3 |
| now | 1.1 | 1.5 | 1.5 | 1.9 | 2.4 | 2.8 | 2.2 | 2.6 | 2.7 | 2.9 |

**Two cases are 0.6 to 0.7 s slower,** since a farm's first ping after its deadline now comes later.

On the rig, the caught p99 was 5.9 s before, in a run in which the first feeder kept its owner. It is now 4.1 s in such a run, and 5.2 s in two in which that feeder lost its owner. In one of those the store's leader was lost too.
The first feeder is due at the very moment of the failure. Those due 4 to 8 s later took 1.7 to 5.9 s, and now take 0.2 to 1.7. Other work on the round went in between these runs.

## A connection's CPU

One relay, 3,000 farms and a stand-in worker, on this busy machine, in turn. Each figure is one run's milliseconds for a connection.

| | the whole relay | its event loop | KB |
|---|---|---|---|
| before | 4.24, 4.02, 4.53 | 2.50, 2.40, 2.67 | 42.7 |
| the handshakes' thread waits for its own sockets | 3.37, 3.97, 3.79 | 1.93, 2.31, 2.19 | 42.7 |
| and the certificate is read once; taken back | 3.56, 3.97, 3.60 | 1.98, 2.25, 2.04 | 41.4 |

So it fell by about an eighth. The second change's gain was within the noise, and it lost a check: only `ssl`'s own decoding refuses a certificate whose host names can't be read. A test of forged certificates caught that. **It is still far from the limit of 0.5 ms.**
With both, what was left was OpenSSL 3.0's handshake (40%), the card's two signatures (11%), reading the certificate (6%), and socket calls (about 12%). No other function has over 3%.

| option | measured by itself | why not |
|---|---|---|
| pyOpenSSL, on the newer OpenSSL in `cryptography` | A handshake in memory: 0.77 and 0.85 ms, against 1.11 and 1.28 | A tenth of a connection, for a second TLS library on the port that faces the internet |
| libsodium for the card | 0.06 ms a signature, against 0.12 | 3%, for a second Ed25519, which must agree with the keepers' on every odd signature |
| WebSockets with no aiohttp server | Not built. Its part is under a tenth of the CPU, and about 10 of the 41 KB | It would be our own protocol code |

Of the 41 KB, 24 are outside Python's heap, and so mostly OpenSSL's, which Python's `ssl` gives no way to shrink.

## What stands in the way

- **The five beats** are 2.5 s of every caught feeder whose owner was lost. Fewer would move feeders off busy workers.
- **A large feeder's greetings run on one core.** The profile is flat: a third is the live sum's, and a third is encoding and queueing four to six messages for each farm. Each farm then sends its update again, though it has a receipt.
- **A new owner loads all its feeders at once,** in 0.7 to 1.7 s for 50. Loading the due ones first might save a second. It was not built.
- **One farm that never comes back** still costs the 2.5 s that RND-11 allows.
- In a benchmark's only round, every farm counts as rebooted, so its welcome waits for a heartbeat: 0.3 to 0.8 s.
