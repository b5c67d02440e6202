# A share that was given away came back, when the store and the farm both forgot

**How it showed.** An independent check of the promises lowered one farm's share, gave it to another, and cut that one off. It then restored an earlier backup, and emptied the first
farm's disk. That farm went by its old share, and the shares added up to 1,260 kW of 1,200 (BAK-6).

**Cause.** For a week after changes are lost, a farm's share is held to the one that it says it has. With an empty disk, it said the one in `farm.toml`.

**Fix.** A farm whose disk holds neither a listing nor an outcome says that it knows of no share. In that week it gets none, like a farm that joins.

**Test.** `test_a_share_that_was_given_away…` in `tests/enrolment/test_greeting.py`.

**Cost.** Such a farm has no share in fallback for the rest of the week.

A disk that was put back to before the change did the same, and was [fixed later](a-share-from-an-old-disk.md).

## Still open: an empty disk that reaches no owner

An independent check of the fix found that such a farm still steers by the share in `farm.toml` until it is told its listing: shares of 260 kW under a cap of 180. It does not charge, but discharges less than it should.
`test_a_farm_with_an_empty_disk_goes_by_no_share_that_it_gave_away` is expected to fail. Starting every empty disk at a share of 0 would have a farm that has just joined empty its battery into its own load.
What is left to try is for `farm join` to save the listing, so that only a disk that was emptied starts at 0.
