# A compiled relay

Date: 2027-01-10. Area: store. Test: `tests/datagrams/test_hostile_batches.py`, `test_udp.py`.

A relay receives, opens, seals and sends its datagrams in batches, in code that numba compiles and that calls libc and libcrypto.
With 6,000 farms on 300 feeders it took 32 µs a farm and tick, against 49 before.
