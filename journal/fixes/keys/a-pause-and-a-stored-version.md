# A pause, and a version that waits for signatures

Date: 2027-01-05. Area: keys. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** Round 4 was stored but unsigned, and `status` showed version 3. `pause` answered "Publishing is paused". When the signers came back, every farm ran version 4.
Found by an independent review of 2ad6c1b.

**Cause.** A pause stops an outcome from being stored. Signing and sending come afterwards, and the answer said nothing of them.

**Fix.** Stopping that version would break P1, by which it was published when a majority stored it, before the pause. Nor could it be done safely: signatures may already have gone out with it.
So the answer tells the truth. After storing the order, `pause` reads each feeder's head and votes, names a version that is still to go out, and gives the `go-back` that undoes it.
`to-share` acts at once in that state, if the version must not run even for a round.

**Test.** `test_a_pause_names_a_stored_version_that_will_still_go_out_and_how_to_undo_it`, in `tests/coordinator/test_stored_versions.py`.

**Cost.** One more read for each feeder that is paused.
