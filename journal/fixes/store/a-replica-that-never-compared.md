# A replica that could not reach the quorum held the others at the gate

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by an independent check of the operator's tools. A replica that answers, but can't dial out, never ends its comparison. Every other that restarted waited for it for good.

**Cause.** The wait for replicas that are comparing had no end, though a silent one is not waited for at all.

**Fix.** A replica says whether it has reached a quorum. After 10 s in which there is one, it is passed over like a silent one; after 90 s, if it has begun to compare. A restore that has begun still holds every client.

**Test.** `test_a_replica_that_answers_but_never_compares_is_passed_over`, in `tests/store/test_catching_up.py`.

**Cost.** If every disk was rolled back, a change that only that replica's copy holds is kept as a file, and not restored.
