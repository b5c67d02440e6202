# Beats instead of leases, and farms connect to their owner

Date: 2027-01-04. Area: store.

**Problem.** Failover has 5 s in all. The design's probes found that a 1 s lease outlives etcd's leader by
2.5 s, since a new leader renews every lease, and that watches go silent without a quorum.

**Beats.** Each worker runs one transaction per beat: it writes its own key and reads all workers and owners.
A worker whose key hasn't changed over five of *our own successful* beats is dead, so an outage of the store
kills nobody. Placement is a pure function of that view, and only the chosen worker claims. There are no leases
and no watches, which leaves the etcd client one call. A wrong guess about who is dead costs a failover and
nothing else, because of the fence. The price is a small write per worker and beat, for ever.

A beat also carries the worker's wall clock. A replica that is more than two minutes from the majority of live
replicas owns nothing, or it would open rounds for the wrong hour.

**Where farms connect.** Two options:

1. To any worker, which relays to the owner. Only a third of the farms reconnect when a replica dies, and a
   large feeder's TLS work spreads over workers. It needs a second protocol between workers, and every message
   is handled twice in every round.
2. To the owner, by redirect. Nothing extra in an ordinary round; in a failover, all of that feeder's farms
   reconnect.

We built the second, and did not build the first: this was argued, not measured. To take the sting out of the
reconnects, the owner tells each farm where the feeder would go next. Farms go straight there and wait, so
their handshakes overlap the five beats. The gateway accepts 16 connections per turn of its event loop, so that
the storm can't starve the new owner's own beats.

**A paused owner closes nothing.** Heartbeats to every farm would cost more messages than the round does. So
a farm pings only when it is owed a message: its own clock says that a round has begun, or a deadline has passed.

**The lock file** is `requirements.lock`, compiled by uv with hashes. `uv.lock` would tie every entry to one
index's addresses; this one installs from any mirror.
