# Sending the live signal

Date: 2027-01-05. Area: live-loop. Test: `tests/coordinator/test_signal_sender.py`.

## The problem

A signal lets farms charge beyond their firm limits, so a wrong one can breach the cap. Everything else that an owner says is stored
first, and the fence in that write stops an old owner. A signal goes out every 5 s and is not stored, so it needs a guard of its own.
It should also be back within 5 s of its owner's death, while an idle farm noticed a silent owner only after 65 s. And it must fit in
150 MB a month. Figures are from `benchmarks/signal` at 05b188e; [performance](../../../docs/performance.md#the-live-signal) has the setting.

## Stopping an old owner

These were weighed by argument; only the last was built.

| option | why not, or why |
|---|---|
| Store each signal | A write to a majority's disks every 5 s for each feeder, and a slow disk would stop the loop |
| Read the fence before each signal | Every signal would wait for the store, and an election would delay one |
| Go by the worker's beat | It costs nothing more. But it is a write, and its period is a setting that also grows with the largest feeder |
| **A read of the fence each second, good for 3 s from when it was asked** | Chosen. Signing never waits, and an election fits in the slack. It costs one read a second for each metered feeder |

The owner reads its uptime, then checks the lease, then signs. A pause before the check fails the lease. A pause after it leaves a signal
dated before the pause, which farms find old. The lease is judged by the wall clock as well as the monotonic one, which stops in a suspend.

A new owner doesn't wait for the old one's lease to end, so both may sign for up to 3 s. Both then go by fresh readings, and a farm obeys
only the fence of its last pong.

## Noticing a silent owner

A killed process closes its connections, and farms leave at once. A paused or unpowered machine closes nothing.

| option | a pause costs | 30 days, IPv4 | |
|---|---|---|---|
| As before: a ping after 60 s | up to 65 s, so the signal lapses | 136 MB | calculated |
| A signal each 2 s | about 4 s | 310 MB | calculated; an earlier prototype resumed in 3.9 s |
| An empty heartbeat between signals | up to 5.5 s | over 200 MB | calculated: headers alone are 128 B |
| A second connection, kept open to the standby | about 3 s | about 148 MB | not built: it needs a new exchange, and doubles a worker's connections |
| **Signals as the heartbeat: a ping 1 s after one is due, and 2 s for the answer** | **3.7 to 8.1 s** (15 pauses) | **136 MB** | measured, and chosen |

So the target of 5 s is met for a kill (1.3 to 3.3 s in 24), and missed for a pause or a power cut in two cases of three. The time depends
on how soon after a signal the pause came: the gap between two signals is about 8 s either way, against a life of 25 s. Shorter waits could
save 2 s at most, and would send farms on a slow line to the standby and back for nothing. The second connection is the way to 5 s.

## Smaller decisions

- **The timer is a millisecond late.** With a meter that is read each 5 s exactly, as in a simulation, the timer would otherwise tick just
  before each reading, and always use the one before.
- **Only a signal is answered with a ping**, never a pong, so an owner that gives useless pongs can't make a farm ping in a loop.
- **A farm's live loop wakes only if the level has changed**, so a steady signal adds no traffic to its meter or battery.

## What went wrong

- At first a farm pinged again only while it held a fresh signal. After one slow ping every signal seemed old, so it held none, and
  stayed on its firm limit until the pong expired after half an hour. It now pings when a signal seems over 5 s old on arrival.
- We counted on IPv4. With IPv6's headers the same traffic is 158 MB. A shorter name and 32-bit numbers in the message would save
  about 7 MB; [that came later](../../decisions/cheating-replicas.md#traffic), with a recount.

## How it is tested

`tests/deployment/test_signal.py` runs real replicas on the wall clock: a withheld, replayed and forged signal; an owner that wakes with old
readings; one that wakes deposed; and one cut off from the store. With three guards removed (the lease, the dating by a pong, and the
limit on a reading's age) all four failed. `tests/coordinator/test_signal_sender.py` and `tests/farm/test_signal.py` run each end in virtual time.

Not tried: more than 3,000 farms on a feeder. Delay and loss were tried in [a later check](../../measurements/check-of-the-live-loop.md#delay-and-loss).
