# A backup that caught a version before its signatures

Date: 2027-01-06. Area: keys. Test: `tests/coordinator/test_restored_unsigned_round.py`.

**How it showed.** An independent check of the operator's tools took backups in a loop, and the 81st fell between a round's outcome and its second signature. After every disk was lost
and that backup restored, `why` said that no farm had the version, though one had acknowledged it, and `go-back` refused it (RND-3).

**Cause.** A restore [marks such a version unsigned](../store/a-restored-round-called-unsigned.md), and a backup took whatever revision it met.

**Fix.** A backup that finds a version without its signatures reads the store again, for as long as other readers wait for them, which is 2 s.

**Test.** `test_a_backup_waits_a_moment…` in `tests/coordinator/test_restored_unsigned_round.py`.

**Cost.** While a feeder's last version stays unsigned, a backup takes 2 s and eight reads more.

## Signers that are slower than that

A second independent check paused two signers for 5 s, and got the same false answer. A restore can't know what became of such a version, so it no longer says: the round's outcome is `unknown`,
which is a new value in the API. `go-back` still refuses it. A version that the backup shows as given up stays `unsigned`.
`test_a_restore_says_what_became_of_the_backups_last_round` had asked for `unsigned` there, which was right only by chance, and now asks for `unknown`.
