# Feeders that tick together, and fewer wake-ups for each

Date: 2027-01-10. Area: store. Test: `tests/secagg/test_tick_groups.py`, `tests/coordinator/test_silent_farms.py`, `test_fewer_wake_ups.py`.

**Problem.** With about 100 farms a feeder, relays and workers spent 315 to 565 µs a farm and tick. The target is 60, and one datagram each way costs about 12. No function had over 7% of a profile.
Two thirds of the time was in the interpreter, and mostly with cold caches: opening a datagram took 8 µs in one long batch, and 20 in a running relay. Each feeder ticked at its own time, so a process woke for a few farms, and most batches on a link held one message.

**The cost is now half, and the target is still missed by over four times.** Memory did not change.

## What each change gains

8,000 light farms on 80 feeders, and three replicas of one worker. Two commits ran side by side on four cores of a machine with a load of 50 to 70. Each row adds one change to the row before, and has two spans of 30 s.
The pairs were the first row with the last, the second with the third, and the fourth with the fifth. etcd, which no change touches, took 151 to 174 µs throughout. Differences under a tenth are noise.

| | workers, µs a farm and tick | relays | both | wake-ups for 100 farms and a tick |
|---|---|---|---|---|
| before | 234, 236 | 181, 174 | 415, 409 | 40, 38 |
| a worker's feeders tick together | 185, 182 | 133, 140 | 318, 322 | 25, 28 |
| one task renews all leases, and nothing walks every farm each second | 167, 157 | 134, 116 | 301, 273 | 25, 23 |
| reports are taken in batches, with fewer calls and objects for each | 155, 153 | 119, 114 | 273, 267 | 25, 24 |
| idle farms ping every three minutes, not one; their pings wait for a batch; timers fire together | 134 | 91 | 225 | 16 |
| a large worker sends ticks' messages every 0.1 s | 127, 132 | 75, 78 | 202, 209 | 16, 15 |

The fifth row's other span caught feeders changing hands, and gave 481. A ping over TLS had cost a relay about 170 µs, so one a minute was a quarter of its work.

On separate machines, with 100,000 farms on 1,000 feeders and five replicas of three workers, one run each gave **565 µs before and 281 after**. An earlier run, on faster machines, had 431 before. None of 47,022 sums was wrong.

## The groups

A worker puts its feeders in groups of up to 2,000 farms. Once a tick has its sum, a feeder shortens the next, by 5 s at most, to join the nearest group with room.
Ticks only move earlier. So no signal is delayed, and a farm that misses the new timing samples later than the owner takes it to, which is safe. It is carried for one tick.

| option | why not, by argument |
|---|---|
| Whole seconds of the wall clock | Ten phases leave seven feeders in each, and no wall clock may time a tick |
| One group for a worker | A third of the batches. But 67 feeders' reports would take about half of the second that a tick waits, and a relay's 450 datagrams come near Linux's default buffer |
| Steps of under a second | Up to 11 more datagrams for each farm, just after a takeover |
| Reserving a tick at one relay of each replica | Two owners might choose different relays, and both get a majority |

**The prices.** At 100,000 farms, the median from a tick to its signal rose from 0.66 to 0.82 s, and the batches' waits take up to 0.15 s from the second that a slow line has. A relay notices a dead idle connection after 196 s, and not 76; the owner still misses that farm's reports within a tick.

## What stands in the way

At 8,000 farms, from the profile of the last row but one:

| | µs a farm and tick | what would lower it |
|---|---|---|
| a relay's datagrams: 20 in system calls, and 28 to open, check and seal | 48 | Native code, which took 8 against Python's 19 in an earlier review. Its kernel part stays |
| the rest of a relay: links, pings and pauses | 28 | Fewer processes |
| a worker's reports, tags and routes | 25 | Native code. Packed arrays alone can't, since each report needs its own tag |
| each feeder's tick: keepers, the live loop's 8, the signature and the record | about 35 | Nothing large: no part is over 5 |
| a worker's heartbeats, leases and links, whatever its size | about 65, with 3,000 farms | Larger workers, or a leaner client for the store than aiohttp's |

So native code for every farm's path would leave over 130 of the 200 here, and it was not built. The rest is paid for each feeder and each process. On separate machines, nearly half of all CPU is the kernel's, and 15 workers keep 225 links.
The next step is fewer and larger processes: one relay and one worker a replica have 25 links. That needs relays that can hold 33,000 connections, and pass a storm of handshakes to other cores.

## Memory

The target is 110 KB a farm, and runs at 100,000 took 177 to 203. At its peak, one had these.

| | relays | workers | etcd | APIs | supervisors and signers |
|---|---|---|---|---|---|
| KB a farm | 87 | 42 | 29 | 26 | 17 |
| of which before any farm connects | 18 | 24 | 27 | 13 | 10 |

A connection is 57 KB of a relay's, and its datagrams' keys and records at least 5 of that. `malloc_trim` gave back 1% of a relay, and 2 to 12% of a worker, so it was not kept.
Starting a replica's processes by forking one that has loaded the code would share about 20 KB a farm, by calculation. It was not tried. Even with that, the target needs farms that close their idle connections.

## Tests that changed

| test | why | now |
|---|---|---|
| `test_every_replica_shows_the_draw_and_a_meters_fault_outlives_the_owner` | It waited for any meter's alarm, and then wanted one meter's. The two may fall in different ticks | It waits for both |
| `test_an_error_over_one_farms_message_costs_only_that_farm_its_connection` | A ping that only tells the time now waits for a batch | Its ping also asks for the owner's uptime |
