# Two revoked keys made a proof that passed

Date: 2027-01-09. Area: keys. Test: `tests/protocol/test_proof_signatures.py`.

**How it showed.** Found by an independent check of [the fix for one key](a-proof-on-one-key.md). Two retired replicas' folders are a majority of the list that named them, and `check-proof` took any list that the co-op had ever signed.

**Cause.** The reader has only the co-op's key, which says nothing of later revocations.

**Tried.** I required the co-op's countersignature, or the list's number from the reader, for any number of replicas. That ended the forgery. It also refused every proof that 0.5.0 wrote,
since those are made the same way, byte for byte, and must still pass with the documented command. It was taken out. Requiring it only of tables with the new `doubt` column gains nothing: the forger writes the old columns.
Nor does requiring it from some month on: no list is dated, and an operator without the co-op's folder writes true proofs of any month with no countersignature.

**Still open.** A reader who gives `--replica-list`, or accepts only "Countersigned", is safe. `test_two_revoked_keys_of_an_earlier_list_prove_nothing`, in `tests/protocol/test_proof_signatures.py`, is expected to fail.
