# Simulating the live loop

Date: 2027-01-05. Area: live-loop. Test: `tests/cluster/test_live_loop.py`.

A study steps a metered feeder in one process, with no signature, socket or failover. `lowmere simulate` has to show
that the real meter link, owner and controllers do the same, and what a lost owner costs. Two days are 34,560 steps of 5 s.
All figures are from one 32-core machine with a load of 25 to 40 from other work, so times are slow and vary by a third.

## One step

[`sim/lockstep.py`](../../../src/lowmere/lab/cluster/lockstep.py) makes four round trips:

1. Farm hosts wait until their farms have heard the last signal, step them, and report the batteries' sum.
2. The owner is told the time. Its timers are not woken yet.
3. The meter's reading goes over its real connection. The owner signs and broadcasts before it gives its receipt.
4. The owner's timers are woken, in case no reading came, and it says which signal it sent last.

The director never carries a reading or a signal to where it is used. It only learns what to wait for. Three shorter
orders were considered, and none was built:

| order | why not |
|---|---|
| 4 and the next 2 in one message | The owner's clock runs 5 s ahead of the farms'. A ping then makes every signal look 5 s older |
| hosts move their own clocks early | The farms' clocks run ahead, and a signal lives 30 s. That would break P8 in the simulator alone |
| no 2: the reading wakes the owner | A reading with no delay would come from the future, and be refused |

With no replica fault, the batteries do what they do in the study, to the 0.0001 kW that was printed. At first one farm
differed by 0.55 kW in the first interval. The meter's clock started a second after the workers', so the first reading looked
a second older, and the regulator took a wider margin. `tests/cluster/test_live_loop.py` now holds the two to 0.01 kW.

## Time without an owner

Waits are in real seconds and a signal's life is in simulated ones, so the rate between them is a choice.

- **Standing still** until the takeover would hide every lapse. **Full speed** would make a takeover of 2 s last an hour.
  **Real speed** is true, but a takeover then costs a step or two, and no signal would lapse. These three were not run.
- **One step a heartbeat**, 20 times real speed, until owner, meter and farms had all found each other. This was the first choice,
  and it was wrong. Farms leave a paused owner after 7 real seconds, which became 140. The new owner sent level 1 to nobody,
  and the draw did not rise. Its guard took that for a meter that reads low, and withdrew the signal for 25 minutes.
- **One step a heartbeat while there is no owner, and real speed while farms look for it** (kept).

The fleet is an outside one of 200 farms with a cheap evening window and a meter, for 48 rounds. The owner was killed twice and
paused three times in the cheap hours, beside that fleet's own faults: two more kills, a quarter of the farms cut off for six
rounds, and six liars. An outside scorer found no fault and no breach in any run.

| time without an owner | of the optimum: study | simulate | real time on 10 cores |
|---|---|---|---|
| 20 times real speed throughout | 0.9356 | **0.8842** | 357 s |
| real speed while farms look | 0.9354 | 0.9347 | 387 s |
| the same, at 8d6c726 | 0.9354 | 0.9323 | 357 s |
| the same, at fd26e5b | 0.9310 | **0.8585** | 295 s |

At 8d6c726 the signal lapsed at four of the five faults, for 5 to 25 s. At fd26e5b one lapse cost the rest of its hour:
see the first finding below. The study takes 20 s or less.

## Speed

A profile showed most of the time in the event loops and in socket writes, so the cost is the number of messages and wake-ups.
`FarmMachine.step` costs 8 µs. Stepping a host's farms in one compiled call could save at most an eighth of the hosts' time, and
would bypass the controller, so it was not done.

| 40 farms on 2 cores | two simulated hours, real seconds each | hosts' CPU seconds in each |
|---|---|---|
| as first written, in 2 processes | 4.3, 4.0 | 3.5, 2.7 |
| the meter's limit of 256 messages a second counted in simulated time; it alone made an hour last 2.8 s | 4.4, 3.4 | 4.3, 2.8 |
| and identical signals verified once in a process (kept), three runs | 4.3, 1.9; 2.9, 2.5; 2.6, 1.9 | 1.8, 1.3; 2.1, 1.8; 1.7, 1.2 |
| the same, with one farm to a process, two runs | 6.6, 7.2; 9.0, 8.3 | 7.6, 8.4; 11.7, 10.5 |

So a metered fleet gets one process for each core, of at least 16 farms. Workers that own no metered feeder are told the time once
a simulated minute. A farm plans once an interval, and again only if its limits change. One with no battery is not sent the signal.
The history of the 200 farms' two days is 163 MB.

## What it found, and left open

- **A short lapse can cost the rest of the hour.** At fd26e5b a new owner's first signal came one step after the old one had lapsed.
  For that step the batteries went from charging 1,561 kW to giving back 1,517 kW. Readings are late, so the new owner saw that fall, from
  0.79 of the cap, and doubted the meter. Only a draw of about 0.86 of the cap could have ended the doubt, so it withdrew the signal after 20 s.
  It needs a takeover about as long as a signal's life: a longer one hides the fall, and a shorter one has none.
- **A slow return of the farms can cost the rest of the hour.** The first run overstated the delay, but the trap is real. If the draw
  has not risen 14 s after a new owner's level reaches 1, the meter is not used until the draw is high or the next round confirms it.
- **An idle farm takes a minute to leave a paused owner**, since only a flowing signal is a heartbeat. The simulator waits for 20 s, so
  such farms hear nothing more in that hour.
- **With a quarter of the farms cut off, one bold reserve was too small.** In the second and third runs `lowmere verify` failed P3 in round 20:
  with the unchecked farms' true draws, the bold sum was 10,016 kW against a cap of 10,000. No breach came of it. It passes since b8c1051.
