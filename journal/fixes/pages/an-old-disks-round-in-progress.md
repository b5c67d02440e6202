# After a rollback, `status` showed the old disk's round in progress

Date: 2027-01-09. Area: pages. Test: `tests/store/test_copied_versions.py`.

**How it showed.** Found by an independent check of the rounds, for 6 s after three replicas were rolled back.

**Cause.** Backups leave that record out, so catching up left the old disk's.

**Fix.** A restore deletes it wherever it puts back a later head.

**Test.** `test_an_old_disks_round_in_progress_is_not_shown_after_it_has_caught_up` in `tests/store/test_copied_versions.py`.

**Cost.** None.
