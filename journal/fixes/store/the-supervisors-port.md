# The supervisor's port had no limit on connections

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_gateway.py`.

**How it showed.** 4,000 silent connections with no certificate grew a replica's main process by 1,197 MiB.
Found by an independent review of 2ad6c1b.

**Cause.** It used aiohttp's listener, which gives every connection its TLS buffers at once.

**Fix.** It uses the limiter of the other two ports, which has moved to `pki/` for that. 128 connections may be anonymous, and then the address with the most loses its
oldest. A key in the replica list may hold 64.

**Test.** `tests/coordinator/test_gateway.py`, where a replica is also answered during the flood.

**Cost.** During a flood from a replica's own address, that replica may wait 2 s for its turn. etcd's own two ports still rely on the firewall.
