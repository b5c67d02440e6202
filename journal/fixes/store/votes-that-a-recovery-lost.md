# A recovery called a version unsigned that farms held

Date: 2027-01-06. Area: store. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** Found by an independent check, from reading the code. The survivor of `recover` held a version, but not its votes. `rounds` called that round
`unsigned`, and then `published` once farms had given the version back (RND-3).

**Cause.** Only a restore marked a version as one whose signatures were lost. After a recovery, the owner gave it up like any other.

**Fix.** A version from before the last restore or recovery that is given up is marked so too. Its round is `unknown` until farms give it back.

**Cost.** Such a round stays `unknown` if no majority had in fact signed it.

**Test.** `test_a_version_whose_votes_a_recovery_lost_is_never_called_unsigned` in `tests/coordinator/test_stored_versions.py`.
