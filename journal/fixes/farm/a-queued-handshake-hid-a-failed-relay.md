# After a queued handshake, a farm was slow to leave a failed relay

Date: 2027-01-10. Area: farm. Test: `tests/datagrams/test_overload.py`.

**How it showed.** 100,000 farms of 0.7.0 started cold, and two replicas were cut off 100 s after the last had connected. The feeders that were due in the next 30 s ended about 30 s after the failure, whether or not they had changed owner.

**Cause.** For two minutes after a slow handshake, a farm gives a ping twice as long as that took, since its line may be full. It sent its first probe only after a quarter of that wait. Handshakes had waited up to 50 s in relays' queues, on quick lines. This was inferred from the replicas' logs, and the test shows the delay; the farms' own records were not read.

**Fix.** The first probe goes a second after the ping at the latest, and its answers are looked at each second. The probes themselves show whether the line is full.

**Cost.** On a full line, a farm probes after more of its pings, though still at most once a tick.

**What is left.** A farm that has no other replica's datagram key yet, as in its first minutes, can't probe. It still waits for twice its handshake's time.
