# A dead line hid an inverter that was known by name

Date: 2027-01-10. Area: farm. Test: `tests/runtime/test_resolver.py`.

**How it showed.** With a router that never answers for the replicas' names, an inverter with a local name was unread for up to 28 s after it hung up.
It was found by an independent check against other projects' bug reports.

**Cause.** uvloop looks all names up in one small pool of threads. A dial that times out leaves its look-up running, so dials filled the pool.

**Options.** A larger pool only fills later. A resolver of its own, such as c-ares, would skip the system's, which knows mDNS and VPN names.
So each remote name gets one thread, which all its dials share. The number of threads is then bounded by the number of names.

**Result.** In the same set-up, the inverter was read again within 3 s after each of 28 hang-ups.
