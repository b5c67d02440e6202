# A worker's tick: batches, links and timers

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_fewer_wake_ups.py`, `tests/secagg/test_tick_groups.py`.

**Problem.** A worker took about 130 µs of CPU for a farm and tick. A feeder's farms are spread over every relay, so each message from a relay held about three datagrams, and each message paid for the owner's whole path.

**Decision.** A large worker takes each feeder's datagrams from all relays in one call, every 0.1 s, just before its links send. The messages on a link stay as they are, since a batch already is one array for each relay.
