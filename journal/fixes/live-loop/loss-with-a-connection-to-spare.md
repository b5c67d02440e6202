# Lost datagrams lapsed grants, though the farm had a connection

Date: 2027-01-10. Area: live loop. Test: `tests/datagrams/test_retries.py`, `tests/schedules/whole/test_datagrams.py`.

**How it showed.** An independent check of the clients had two routers of nine drop only outgoing UDP, and every battery on the feeder stopped for 4 to 5 s. The check of the promises lost 30% of datagrams on a tree, and half of the farms had no signal for 15 and 22 s.

**Causes.**

- The owner answers an overdue farm by its last route. That reply arrived, so the farm took UDP to be working, and spent its retry on it.
- Steady loss emptied the budget for retries.
- A branch of ten needs eight fresh reports. A tick closed after a second if any other section could be summed, before the lost ones were repeated.

**Fix.** The first retry, the repeat of a lost report, and a keeper's repeated answer go over the connection. A retry that brings a signal within a second is refunded. A tick waits up to 3 s more for a branch that the awaited reports would make summable.

**What failed.** A first retry that was always free broke both tests of overload: 190 datagrams where 180 are allowed, and 89 extra where 65 are. With the retries mended but no wait, a feeder with a branch still lapsed grants.
Moving a lossy farm to its connection for minutes was not built, since an overloaded relay also drops datagrams, and would be given more work.

**Cost.** While a branch lacks reports, its whole feeder's signal comes up to 3 s later.
