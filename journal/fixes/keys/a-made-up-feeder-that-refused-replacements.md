# A feeder that a thief made up refused every later replacement

Date: 2027-01-06. Area: keys. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** An independent check of [the fix for a lost version](../store/signatures-that-drained-away.md) stored a head and a digest for no feeder, with a replica's keys. After that replica was revoked,
every ordinary `replace` and `remove` was refused, and no round ended it.

**Cause.** The new refusal took its feeders from the stored digests, which a confirmation doesn't review.

**Fix.** It goes by the list of feeders, and takes a head that can't be read to hold no version.

**Test.** `test_a_feeder_that_a_thief_made_up_holds_no_replacement_up` in `tests/coordinator/test_stored_versions.py`.
