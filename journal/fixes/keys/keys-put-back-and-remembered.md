# Keys that a thief put back outlived the confirmation

Date: 2027-01-09. Area: keys. Test: `tests/enrolment/test_earlier_claims.py`.

**How it showed.** It was on the project's own record, and an independent review listed it as a bug. They spoke for the farm until it next connected. 0.4.1 shut them out.

**Cause.** Replicas' memory of the latest keys [was deleted](keys-taken-out-or-put-back.md) when the farm became a witness, though each covers what the other misses.

**Fix.** `store/latest_keys.py` is back, beside the farm's line of rotations. Keeping every farm out until it has shown that line would not help: a copy that comes first shows one too.

**Test.** The old assertions, in `tests/enrolment/test_earlier_claims.py` and `test_confirmation.py`.

**Cost.** Two small reads every 2 s on each replica.

**Left.** A rotation that no other replica saw is known only once the farm connects. Its test is expected to fail.
That takes a thief who holds a replica at the moment of the rotation. Having most replicas note the new keys before the farm is welcomed would not stop him, since he can own the feeder and send that welcome.
The farm could ask most replicas for its new certificate, and they could distrust a key that has asked. But with the old keys he can rotate too, and nothing tells that from the farm's second try. Only a new invitation ends it.
