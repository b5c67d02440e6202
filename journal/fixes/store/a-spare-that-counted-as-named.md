# In an upgrade, a default copy counted as a named one

Date: 2027-01-10. Area: store. Test: `tests/store/test_slow_copies.py`.

**Found by** an independent check of [the fix for one lost share](one-lost-share-blocked-commands.md). Replica a was upgraded and lost its share. The others ran 0.7.0, with default copies on their own machines. A cap was confirmed, though no named copy held it.

**Cause.** Replicas marked their default copies, and any copy with no mark was taken for a named one. 0.7.0 marks nothing.

**Fix.** Replicas mark their named copies, and only those count.

**Cost.** Until a second replica with a named copy is upgraded, one whose share is lost confirms nothing, as in 0.7.0.
