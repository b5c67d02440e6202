# A lockstep that counts messages

Date: 2027-01-08. Area: live-loop.

**Problem.** `lowmere simulate` stepped only metered feeders, and its lockstep knew their protocol: it asked the owner for its last
signal, and farm hosts waited for that signal. With the closed loop every feeder has a tick every 10 s, and a tick is now a conversation:
poll, reports, entry, keepers' answers, signal, and now and then a deal, stocks, a query and sketches. The owner also has timers inside a tick.
Simulated time must not move on while any of that is on its way, or a slow process would look like a late farm.

All figures are from one 32-core virtual machine that others were using, with a load of 30 to 60. They are single runs.

## When is a tick over?

| option | |
|---|---|
| Teach the runner the protocol: wait for n reports, nine answers and a signal | Not built. It needs the fewest round trips, about three, but it is a second copy of the protocol's rules, with every fault as a special case |
| A ping on every farm's connection, as a barrier | Not built. It adds two messages to a farm's three, and messages are the cost |
| Ask each process to drain its sockets, until none has work | Not built. It is sound only on loopback, where a write has arrived when it returns |
| **Count messages on each connection, at both ends** | Kept. Owner and farms take turns until each has received all that the other has sent. Then the clock moves to the owner's next timer |

Counting takes eight or nine round trips a tick, and the runner's share of the CPU is 9% at 24 farms and 2% at 300. It was written and run
against the old protocol, before the live sum existed, and needed no change for it but more turns of the event loop before a worker answers.
The production code gains two counters and a callback in `PeerSocket`. It must keep two rules: time the live path by the `Clock`, and handle a
live message without a thread or the store.

A count belongs to one connection, and a farm may reconnect between the count and the wait. Connections have no name that both ends know. So an
end does not wait on a connection that is newer than its own last answer. That can let one tick pass early for that farm, just after it has connected.

**Wrong guess.** At first every worker got only one heartbeat to answer while any feeder was in trouble, as before. But a new owner of many farms
is busy with their stocks just then, and would have been taken for gone. The wait now goes by whether the worker's own replica has a fault.

## What a poll is answered with

A simulated farm samples once in 10 s, but a real one lets no sample older than 5 s into the sum, and polls are not aligned with the steps.
Raising that limit to 10 s would have the owner count an increment as shown in a sample that was taken before it. So late in a step the farm
reports its present draw, as a real farm's fresh sample would. Early in the step it reports the step's sample, as in a study.

What is sent to a farm that is away for two minutes is delayed, and not dropped: TCP loses no `Deal`, and old polls and signals do arrive late.

**Reports that are sent unasked.** Real farms later began to repeat their reports with no poll, on a timer of their own, and at first simulated ones did not.
That left the deployment's usual path untried on a cluster. A timer task for each farm would cost 900 wake-ups a tick, so the host calls the same
`repeat_if_due` for all its farms whenever the clock has moved. With one message fewer, 24 farms' host took 3.8 to 4.4 s of CPU an hour, against 4.6,
and the owner 1.5 to 2.1 s, against 2.5. The figures below are from before that.

## Speed

| one simulated hour | real time | farm hosts' CPU | owner's | runner's | etcd's |
|---|---|---|---|---|---|
| the old protocol in this lockstep: 24 farms, two meters, 5 s steps, 2 cores | 10.4 to 11.2 s | 7.3 s | 2.3 s | 1.7 s | 2.8 s |
| the closed loop: 24 farms, no meter, one host, 4 cores | 5.7 to 6.6 s | 4.6 s | 2.5 s | 0.9 s | 1.8 s |
| the same, 300 farms in three hosts | 25 s | 46 s | 12 s | 1.7 s | 7 s |

At 300 farms a tick costs a farm 425 µs, and the owner 110 µs for each farm. The floor is far lower. A bare send on loopback takes 7.9 µs here and a
receive 6.5 µs, so the three messages need 22 µs at each end, and the compiled control step 7 µs. The rest is spread thin:

- A third of a host's time is the controller's Python around that step. Its parts add up to 35 µs when timed in a loop, and to about 100 µs in a run, where caches are cold.
  No single one is worth over 4% of the host.
- Most of the remainder is TLS, WebSocket framing and the event loop. Two fifths of the owner's time is in its two writes to each farm.

So a large gain needs a leaner transport, or relays, and belongs with the work on those. Stepping a host's farms in one compiled call, as a study does,
would save a third, and would bypass the controller that the simulation is there to run.

**Bytecode.** uv compiles none, and with `PYTHONDONTWRITEBYTECODE` set no import ever saved any. Importing a replica took 2.9 s of CPU, 2.1 s with
the project's own modules compiled, and 1.4 s with the libraries too. A run starts 14 such processes, and four more after each kill. `make setup` now compiles both.

**Compiling in mid-round.** One array in another layout had made every farm compile in its first check. Farm hosts and workers now log any function that
numba compiles or loads after their warm-up, and every cluster test fails on such a line. It found that one at once, then two in an owner's first tick, and one that only a cut-off farm meets.

## 900 farms under faults

One run at 530356af, on four cores that others used too: a feeder with no meter, from 16:00, with 8% of farms late and 8% reconnecting. It had only the first 12
of a faults file's 52 rounds, in which the owner was paused, wiped, and lost its worker twice and its store twice, a tenth of the farms were cut off,
farms crashed with old disks, keepers were lost, and farms spoilt their sums. It took 20 minutes, 60 s an hour at best, and its folder is 475 MB.

All 12 rounds published. There was no breach (peak 92.7%), no wait ran out, and the owner was signalling for 99.98% of the time.

**`verify` has not passed on it as a whole**, for two reasons that lie in the code's changing meanwhile:

- That commit's checker kept everything but one claim of P3. It found summed bids 1 to 4 kW under its own estimate of the true ones, of 20,000 and more.
  The claim was later changed to the terms that the check stores, and the run keeps that.
- The later checker keeps everything but 687 steps of P8. The ones that it lists are the run's first step, in which farms stored their own surplus with no grant.
  That was allowed when the run began, and is no longer.

So the run is to be repeated, whole, on one commit. With 24 farms all 52 rounds ran, at an earlier commit: no breach, and no wait ran out.
