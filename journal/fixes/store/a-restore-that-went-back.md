# A restore went back to a version that had been given up

Date: 2027-01-06. Area: store. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** An independent check of the store took a backup while version 28 waited for signatures. A recovery gave it up, and three paused rounds followed.
After a restore of that backup, `rounds` and `status` were back at round 28, with a false alarm, until the next round (OPS-5, BAK-3). No version was lost or sent.

**Cause.** A restore keeps the newer of the two heads, by version first. Refusals carry the last signed version, which is lower than one that was given up.

**Fix.** The store's head stays if its round is later, the store has marked the backup's version as given up, and the backup doesn't show it signed. It costs nothing.
In a rerun on real processes, nothing went back.

**Test.** `test_a_restore_does_not_go_back_to_a_version_that_has_since_been_given_up` in `tests/coordinator/test_stored_versions.py`.
