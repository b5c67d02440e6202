# Ports in the range for outgoing connections

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_preflight.py`.

**How it showed.** In [random faults](../../measurements/random-faults.md), a restarted worker found its port taken. The simulator's choice of ports was mended, but a real replica still accepted any.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** While a process is down, the kernel may give its port to an outgoing connection, and the replica's own connections last for ever.

**Fix.** `lowmere replica` refuses such a port at its start, unless it is in `net.ipv4.ip_local_reserved_ports`. A replica that listens only on loopback is a trial, and is let be.

**Test.** `tests/coordinator/test_preflight.py`.

**Cost.** A replica that was set up with such ports no longer starts until they are reserved. The error says how.
