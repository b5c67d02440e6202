# A withdrawn version looked like a rollback

Date: 2027-01-10. Area: store. Test: `tests/store/test_withdrawal.py`.

**Found by** an independent check of the round, on three real replicas and nine farms. `go-back` withdrew a version, the signers came back, a replica was killed, and the next round was refused. The two running replicas each set their copy aside as `FILE.kept-N`. When the third started again, it restored its copy into a store that had lost nothing, and a round was skipped.

**Cause.** Signers still sign a withdrawn version. A copy whose last version has a majority's signatures counted as later than a store that had gone on from an earlier version. Until `go-back` could withdraw one, a version was given up only if no majority would sign it.

**Fix.** A copy that itself marks its version as never sent is not later for that version.

**Cost.** None. A replica of 0.7.0 still compares in the old way.
