# A key that no farm holds passed as proved

Date: 2027-01-05. Area: keys. Test: `tests/enrolment/test_confirmation.py`.

**How it showed.** An independent check set a farm's key in the register to the bytes in its claim, and not their fingerprint. No certificate matches that, yet the review did not list the farm as shut out.

**Cause.** A claim holds the key itself on joining, and its fingerprint on rotating. Either reading was accepted for both.

**Fix.** Its length says which it is.

**Test.** `test_what_looks_right_in_the_review_does_no_harm_later`, in `tests/enrolment/test_confirmation.py`.

**Cost.** None. A key that is emptied or put back has [its own entry](keys-taken-out-or-put-back.md).
