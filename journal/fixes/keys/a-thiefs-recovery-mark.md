# A thief's mark hid every later recovery

Date: 2027-01-05. Area: keys. Test: `tests/enrolment/test_confirmation.py`.

**How it showed.** An independent check stored a `gap` with a huge `recovery_epoch`. It outlasted the confirmation, and the next recovery left no gap, which is what keeps a lost version's number from being used again.

**Cause.** `mark_recovery` does nothing for an epoch that is marked already, and the review passed that field over.

**Fix.** The confirmation lowers it to the epoch on the replica's own disk.

**Test.** `test_what_looks_right_in_the_review_does_no_harm_later`, in `tests/enrolment/test_confirmation.py`.

**Cost.** None.
