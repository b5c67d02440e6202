# Tests that changed with relays

Date: 2027-01-08. Area: tests. Test: `tests/enrolment/test_shares.py`.

Redirects, the standby that farms were told of, and farms that hastened a takeover are gone. These tests went with them, or find the owner another way. They await an independent check.

| test | now |
|---|---|
| `test_takeover.py`: most farms hasten a takeover; half do not | Relays hasten it: `test_an_owner_that_the_relays_have_lost…`, `test_a_silent_owner…`, and `test_one_replicas_relay_cannot_depose_an_owner` in `test_relay.py` |
| the same: farms are sent back only by a later beat; the feeder is left to the named standby | Nothing is sent back or named. `test_relay.py` has farms following the successor, and an old owner that reaches none |
| the same: a rebooted farm; a feeder that does not load | The same faults. The answers are `OwnerChanged` and `TryAnother`, in place of `Redirect` |
| `test_resignations.py`, `test_split_clocks.py` | The same assertions, through real relays. In the first, each worker reaches only its own relay, or no farm would be cut off. One test of the second now demands that the farm hears no `Open` |
| `test_link.py`: a slow line is given ever longer | A handshake of 100 s succeeds at the first try |
| the same: redirects are followed at once; a named owner's waits | A farm that was cut off gets past a replica that hangs in the handshake, or after it |
| the same: no welcome keeps a farm from a handshake | After either patience, one of 10 s succeeds within 20 s. It used to bound the time between dials |
| the same: four tests of the standby | The same times, for any other relay |
| `deployment/test_signal.py` | It finds the owner by `lowmere status`. A deposed owner's farm reads until `OwnerChanged`, or the connection's end. An owner that is cut off from the store keeps its relay running, and its farm must stay with it until the lease has run out, where it had to hear from it |
| `enrolment/test_shares.py`, `test_rotation.py` | They find the owner by `lowmere status` |
| `enrolment/test_stolen_replica.py` | The thief keeps a farm by `OwnerChanged` without end, in place of redirects to itself. It stores evidence with a forged outcome, since signers now repeat the check. |
| `test_formats.py`: an earlier farm's greeting | The codec's sentence is tested on today's layout. The first release's real bytes are in `test_greeting_checks.py` and `test_relay.py` |
| `deployment/test_signatures.py`, `hostile/conftest.py` | They find the worker by its process's name. The limit on growth is now for the worker and the relay together |
| `verify/test_planted_live_bugs.py`: a cut-off owner | Its relay is provoked to keep its farms too, as its worker already was |
| `lowmere verify`, on live reports | After a farm's outage, its battery's recent power is taken as 0, and not as it was before the crash. `cluster/test_apart.py` showed this when a farm was polled at its first step |
