# A compiled relay

Date: 2027-01-10. Area: store. Test: `tests/datagrams/test_hostile_batches.py`, `test_udp.py`, `test_holding.py`.

**Problem.** A relay cost 70 to 105 µs of CPU for a farm and tick. Relays and workers together have a target of 45, and the aim for the relay was 20.
It now receives, opens, seals and sends its datagrams in batches, in code that numba compiles and that calls libc and libcrypto.
**That takes a third off a relay of 6,000 farms, and halves its memory for them. The aim is missed: it takes 31 µs with five links, and 45 with fifteen.**

## How it was measured

One real relay was fed by stand-ins: farms that send real datagrams on loopback, and workers on real links. Feeders are uneven, and each worker has three groups of them, whose reports come within 60 ms.
One farm in 25 answers as a keeper. No farm has a connection, so **these figures leave out pings**. The designs ran side by side on five cores of a machine with a load of 40 to 50, for three ticks each.

**The limit** is about 12 µs: the kernel took 2 to receive a datagram and 5 to send one, and each of the two passes of AES-GCM with its records took 2.
Before, the interpreter had 53% of a relay's samples, the kernel 23%, and the cipher's library with `malloc` 15%.

## What each design gains

| µs for a farm and tick | 6,000 farms, 300 feeders, 5 links | 6,600 farms, 1,000 feeders, 15 links | 300 farms, one feeder, 3 links | KB for a farm's keys and records | kept |
|---|---|---|---|---|---|
| before | 49, 48, 49 | 61, 63, 64 | 130, 132, 123 | 5.6 | |
| leaner Python, in `a-compiled-relay-lean-python.patch`: keys as bytes, fewer objects, and the hold below | 44, 45, 49 | 55, 60, 58 | 124, 120, 118 | 1.9 | no |
| **compiled batches** | 35, 35, 36 | 52, 51, 51 | 103, 112, 110 | 3.0 | yes |
| **and datagrams wait in the kernel during a hold** | 30, 32, 32 | 45, 44, 46 | 110, 108, 113; it has no hold | 2.9 | yes |

The first column is a relay of 30,000 farms, the second one of 100,000, and the third one of 900. The last two rows also sweep idle farms on one timer, and not one for each feeder, and keep the relay's watch on the links' beat.
Later the watch stopped walking every feeder. That walk had 1% of the samples with 100 feeders, but with 1,000 the gain was lost in the noise: 50, 52, 43 before, and 48, 50, 52 after.

In `benchmarks/scale here`, with three relays, they took 48 µs with 7,000 farms and 69 with 6,000, where a relay is at the edge of `MANY_FARMS`. Before, 6,000 took about 80.
Those runs were not side by side, their feeders differ, and the links' own changes are in them. In the run of 6,000 a replica was paused: no grant lapsed, and none of 1,858 sums was wrong.
The run of 7,000 lapsed 15% of grants in its round, when four compilers were started on its cores and made its farms 6 s late.

**At 100,000 farms on separate machines the gain is smaller than the stand-ins suggest.** Relays took about 125 µs in 0.7.0. At 399a7e3e, which also has the links' changes, one run gave 71. Another gave 87, with one replica's record missing, so about 109.
Processors differ between such runs. Those windows also held 100 to 300 handshakes, 1,700 pings and 3,000 datagrams over TLS in each tick, which the stand-ins leave out.
0.7.0 had 1,800 over TLS, and the cause of the rise was not found. Replies that overflowed the send buffer would do it: that was enlarged only after these runs, and the benchmark counts only drops on receiving.

## The options

| option | verdict |
|---|---|
| **numba, calling libc and libcrypto** | The wheel stays pure Python, and a farm loads none of it. It takes 6 s to compile once, and then 0.04 s and 2 MB to load. A relay no longer loads the live sum's code, so a first start is no slower: 11.6 CPU-s against 12.2 |
| Only the system calls in batches, with the book in Python | Not built. Entering the kernel and the socket module's own code had under 5% of the samples |
| A C extension | Not built. It needs a wheel for each processor, or a compiler on every farm that installs from a URL. Compiled code other than the kernel and OpenSSL is now under a tenth of the time, so C has little to gain |
| A hash table of names in compiled code | Not built. Python's look-ups take about 2 µs, and numba's own dictionary is not cached between starts |

**The prices.** A replica needs the system's libcrypto, and says so at its start if there is none. The structs of `recvmmsg` are written out by hand, for 64-bit Linux; only x86-64 was run.
The book's rows are used again but never given back: 1.8 KB for each farm that was heard at the busiest time. A large relay answers a probe up to 50 ms later, where it was 20.
Replies leave faster, so the port asks for a larger send buffer too. A relay whose receive buffer is capped under 4 MB reads at once, as before, since a hold could overflow it.

**Hostile input.** Every index is checked, and each pointer goes to OpenSSL with its own array's length. The seeded test failed when the tag's check, the replay window or the reply budget was taken out.
Once, the old book and the new were given the same 300,000 random steps, with replays, many boots, moved names and sweeps. Every answer and all 1.4 million replies were the same, byte for byte.
One rule differs: of a boot's questions about the list in one batch, only the last is answered.

## Wrong guesses

- I expected compiled batches alone to reach about 22. A wake-up costs up to 0.5 ms, since the process comes back with cold caches: a relay with ten farms and five links takes 35 ms in a tick, which is 6 µs for each of 6,000.
- I expected leaner Python to get half of the gain. It got about a fifth.
- A cipher object for each key saves almost nothing: 1.3 µs against 1.5 with a new one each time. It was half of a farm's memory.
- Sampling a relay with `py-spy --native` stalled it until it was killed. Use `--nonblocking`.

## What stands in the way

With 6,000 farms and five links, from timers in the process:

| | µs | what would lower it |
|---|---|---|
| the kernel's UDP, with copying | 8 | Nothing here |
| opening, the rules, and sealing | 4 | Little: OpenSSL sets up each key anew |
| Python for each farm: finding its row, its `Arrival`, and packing its reply | 7 | Packed arrays on the link, which workers of 0.7.0 can't read |
| links, timers and wake-ups | 12; about 25 with fifteen links | Fewer and larger processes |

A real relay also answers each farm's ping every three minutes. At [170 µs each](feeders-that-tick-together.md) that adds 9, by calculation. TCP's own keepalive could do that work, but pings also carry farms' clocks.

Nothing was changed in a round. Sketching and adding shares had under 3% of a relay's samples over a round of 110 s, and reading and writing TLS 25%.
