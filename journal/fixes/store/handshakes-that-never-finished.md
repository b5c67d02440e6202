# On a busy machine, handshakes never finished

Date: 2027-01-06. Area: store. Test: `tests/store/test_slow_handshakes.py`.

**How it showed.** An independent check started eight clusters of three on one core, and grew each to four. 20 of 24 timed out, most with no supervisor
answering at all. Run again, 17 of 24 failed, and 18 of 24 on 2ad6c1b, so no later change had caused it. With four clusters on the core, none of 8 failed.

**Cause.** A request to a supervisor or to etcd has 1 s, and that includes any TLS handshake. One that timed out closed its connection, or gave up its
handshake. So the next needed a handshake too, which costs both ends several times what a request does. Once a process was too slow for that, it never
got through again, though it could have kept up on an open connection. An idle replica takes about 5% of that core, so 32 of them overload it.

A second cause used up the time allowed. A supervisor loaded numpy and numba, only because the replica list's type was among the round's messages.
With no cached bytecode, 24 of them took about 50 of their 60 s to start.

**Fix.** `PatientConnector` lets one handshake to each address go on for 10 s after its request has timed out, and keeps the connection for the next.
The late request is never sent, and no deadline has changed. The replica list no longer imports the round's messages or the settings, which takes a supervisor's
imports from 1.7 s to 0.9 s. `lowmere replica` still loads everything, for its workers.

| on one core | failed |
|---|---|
| before | 17 of 24 |
| fewer imports | 18 of 24 |
| and cached bytecode | 5 of 8 |
| fewer imports, and a scheduling group for each test's process | 21 of 24 |
| fewer imports, and one scheduling group for all | 8 of 8 |
| fewer imports, and late requests to supervisors run to their end | 8 of 8 |
| and late requests to etcd too | 0 of 16, but a write could be sent after its deadline |
| **fewer imports, and late handshakes run to their end** | 0 of 8, and 0 of 24 |

Other programs used the core at times. Late handshakes were not tried without the change to the imports.

**A bug that the fix brought out.** A request now starts a moment after it gets its connection. If the server's alert came just then, as when it refuses a
certificate, reading the server's key raised `ValueError`. That is now a failed connection like any other. Found by its author, when
`test_another_authoritys_certificate_opens_nothing` failed.

**Test.** `tests/store/test_slow_handshakes.py` and `tests/store/test_start_up.py`.

**Cost.** One more task for each request, which did not show: a read took 730 µs of the client's CPU with it, and 750 without. A replica that hangs holds one more socket of each client, for up to 10 s.
