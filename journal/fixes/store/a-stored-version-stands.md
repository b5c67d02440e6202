# A stored version stands

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** With one replica's clock slow and another's signer held up for 6 s, `status` showed version 4 as published, no farm got it, and the next round went back to 3.
With no fault at all, a second replica that was admitted in mid-round cost that round's version, which `rounds` called published for good.
Found by an independent review of 2ad6c1b.

**Cause.** The owner gave a version up 2 s after a majority had voted, though the slow replica's vote said only "not yet". It recorded that nowhere, so the late
signature made the version look published. And it stored a version without knowing that the present replicas could sign it.

**Fix.**
- There is no timer. The owner waits for as long as the replicas that have not refused are a majority. Only a refusal makes way for the next round.
- An outcome is stored on condition that the replica list is unchanged. A new owner refuses an open round that its majority can't sign.
- A signer votes again when the list changes, and its refusal under another list doesn't count.
- If too many refuse all the same, the owner writes `given-up/F`, on condition that no vote has changed. Later owners, `status` and `rounds` go by that.

**Tests.** `tests/coordinator/test_stored_versions.py`.

**Cost.** If one replica of three is down and another's clock is slow, rounds wait for either, and `status` raises `round_unsigned`; before, they ran and reached no farm. A change of replicas
costs a round in progress one more attempt. There is one new key, which older stores simply lack.
