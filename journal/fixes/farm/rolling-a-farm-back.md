# A farm could not be rolled back across a change of format

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_disk.py`.

**How it showed.** The playbook put the old program back, which refused the newer state file, and did not start. Known from the project's own documents, and listed by an independent review.

**Cause.** Every format used one file.

**Fix.** Each later format has a file of its own, and its first save removes the earlier one. The old release then finds an empty disk, which is safe, and asks its owner.
Keeping the old file was not chosen, since [an old disk](an-old-disk-with-nobody-to-ask.md) may hold a share that was given away. It can't help releases before 0.5.0, whose format shares today's file.

**Test.** `tests/farm/test_disk.py`.

**Cost.** After such a rollback the farm has no share until it connects. The logbook must go on growing by new tables, not by a new format.
