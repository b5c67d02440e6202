# One runner, and how far farms and meters can share a client

Date: 2027-01-05. Area: live-loop.

A review of the structure found two of everything in the cluster simulation: a runner, a control server, a set-up and
a set of messages for one machine, and the same again for separate machines. It also found farms and meters each
with their own joining, renewal and connection code. None of the options below was timed.

## The runner

The second set overrode private methods of the first, so a change to one could silently break the other. There is now
one `Simulation`, `Runner` and `ControlServer`, and one `Channel` on one port. What really differs is how to wait: on one
machine the runner injects the faults, and knows whether an outcome can come; on separate machines it can't, and
a `Pace` limits each round by the wall clock.

| option | why not, or why |
|---|---|
| start nodes on one machine too, and keep only that way | replica faults need the runner to hold the processes, and a round could be lost to a wall-clock limit on a busy machine |
| a class for each way of waiting | it is the subclass again, with the runner's state shared between two objects |
| **one class, which asks whether it has a `Pace`** | each difference stands beside the code that it differs from |

## The client

Joining (the token, the pending key, the application, the certificates) and renewal are now written once, in `client/`.
A meter gains from that: like a farm, it asks the next worker if one gives a certificate that fails the checks. Before, it
waited an hour, and could then ask the same worker again.

The review expected `Session` and `MeterSession` to merge too. They did not, because they are two designs and not two
copies. A farm holds one connection, follows redirects and times out a silent owner. A meter holds a connection to
every replica, so that a takeover costs it no handshake ([why](feeder-meter.md#finding-the-owner)). A meter on a farm's
session would lose that, and farms on a meter's would need three to five times the connections. What they have in
common is `open_websocket`, which they already shared.
