# A share that was given away came back, when the store and the farm both forgot

Date: 2027-01-06. Area: store. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check of the promises lowered one farm's share, gave it to another, and cut that one off. It then restored an earlier backup, and emptied the first
farm's disk. That farm went by its old share, and the shares added up to 1,260 kW of 1,200 (BAK-6).

**Cause.** For a week after changes are lost, a farm's share is held to the one that it says it has. With an empty disk, it said the one in `farm.toml`.

**Fix.** A farm whose disk holds neither a listing nor an outcome says that it knows of no share. In that week it gets none, like a farm that joins.

**Test.** `test_a_share_that_was_given_away…` in `tests/enrolment/test_greeting.py`.

**Cost.** Such a farm has no share in fallback for the rest of the week.

A disk that was put back to before the change did the same, and was [fixed later](a-share-from-an-old-disk.md). So was [an empty disk that reaches no owner](../farm/an-empty-disk-that-kept-its-share.md).
