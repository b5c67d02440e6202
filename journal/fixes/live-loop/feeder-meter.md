# Getting the feeder's draw to its owner

Date: 2027-01-05. Area: live-loop. Test: `tests/meter/test_wall_clock.py`.

The live signal is only as good as its reading. A reading that is old but looks fresh releases charging that the feeder
has no room for, and each second without one after a takeover is a second nearer to every farm's firm limit.
[The guide](../../../docs/feeder-meter.md) says what was built. Options without figures were reasoned about, and not tried.

## Finding the owner

| option | why not, or why |
|---|---|
| a farm's link: one connection, a timeout, then the standby | a paused owner costs a timeout, and the meter then shakes hands in the same queue as all the feeder's farms |
| send every reading to every replica | simplest, but three to five times the traffic, on what may be a cellular line |
| **stay connected to each replica and the standby, and send to any that says it is the owner** | no handshake and no timeout on the way. An idle connection costs a ping in 30 s |

Three replicas of two workers, on one busy machine, with no farms connected. The owner's whole replica was paused or killed, in turn:

| | pause | kill | pause | kill | pause | kill |
|---|---|---|---|---|---|---|
| from the fault until the next owner had a reading, s | 4.20 | 3.73 | 2.59 | 2.07 | 2.30 | 2.11 |
| from the takeover, s | 0.025 | 0.018 | 0.017 | 0.013 | 0.021 | 0.021 |

## A reading's age

A timestamp trusts the substation's clock, and an age in the message misses the time in a socket's buffer. So a reading is dated on
the worker's uptime, through the worker's last message, as a farm dates a signal. Any delay then makes it look older.

MQTT has the same problem one step earlier. Publishing a probe to ourselves would need a permission that a substation's broker
may not give. Unsubscribing from an unused topic needs none, and is answered on the same stream. It overstates an age by up to
about a quarter of a second.

A control system can't be asked for such a handshake, so it sends a timestamp. Refusing every stamp from the future would also refuse
a sound system whenever a replica's clock is slow. Its greatest recent lead is added to every age instead.

## Posting to the API

Storing readings for the owner to watch would cost a consensus each second, and add the store's stalls to the loop. A new port between
replicas would need its own admission and revocation. So the API connects to the workers as that meter, with a key derived from the token.
A shared key for all such meters was dropped: the register would have had to admit any certificate in the meter's name, which
would revive a revoked one.

## On the wall clock

[The test](../../../tests/meter/test_wall_clock.py) has three replicas, nine farm programs (four on Modbus, five on MQTT), `lowmere meter` on a
Modbus register, rounds of 10 s and a cap of 900 kW. Batteries answer at once, and `response_s` is the default of 5. The sudden load is
no member's, and takes the feeder to between 1,049 and 1,160 kW. Seconds until the draw is under the cap for good, one run a row:

| run | batteries idle and full | charging | meter pulled, until all are on firm |
|---|---|---|---|
| the first | **39.9** | **40.0** | not reached |
| with the wait for a new outcome's signal | 24.4 | 24.9 | 15.5 |
| the same, but the level had been at 1 before the idle case | **39.9** | 24.9 | 15.5 |
| that, with the three changes to the regulator below | 14.5 | 14.4 | 14.3 |

- **Every outcome made a spike.** A signal is bound to its round, so a farm commanded its firm limit until the next signal came, about
  0.1 s later: 886 kW became 1,000. A farm now waits up to 0.5 s for that signal.
- **The regulator is slow from a level of 1 with full batteries.** It first takes back charging that nobody is using. And when batteries
  answer sooner than `response_s`, it counts a cut twice, and raises the level while the feeder is still over its cap: 971 kW went
  back to 1,049. The last row lowers the level to what was really being charged when the cap is crossed, never raises it while the draw
  is over the cap, and has a gain of 1 there. Those changes were kept, the first only for a draw over 1.03 of the cap:
  [the live loop's journal](live-loop.md#the-regulator) has what they cost.
- **A wrong guess:** the first run took a third of the load away at once, and expected bold charging to resume. The owner rightly took
  that fall for a failed meter, and the farms stayed on firm. The test now takes it away in three steps.
