# One farm could fill a worker's memory

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_gateway.py`.

**How it showed.** A farm had 200 keys certified with `Renew`, and was revoked. It then opened 800 connections, each with 1 MB of unfinished headers, and
the worker grew by 1,915 MiB in 5 s. A revoked replica's folder, which holds the farms' authority, could do the same in any name.
Found by an independent review of 2ad6c1b.

**Cause.** Connections were limited by key, and any certified key counted as an identity.

**Fix.** Until the register has accepted its key, a connection is *unproven*, and may send 128 KiB. One name may hold 8 of those. All names together may hold 128,
and as many more as the farms that a takeover can bring to that worker. Beyond either limit the address with the most loses its oldest, so old keys
close no admitted connection, and none that waits from a quieter address. A feeder's owner knows its farms' keys, and takes those as proven at the handshake.
Counting them among the 512 handshakes would have kept a large feeder's farms from waiting at the standby.

**Tests.** `tests/coordinator/test_gateway.py`. The same flood now grows the worker by 1 MiB.

**Cost.** If more farms wait at one worker than its share of the co-op, some must dial again. A revoked replica's folder can still hold that many connections' buffers.
