# A farm's own key rotations used up the operator's

Date: 2027-01-06. Area: keys. Test: `tests/enrolment/test_rotation.py`.

**How it showed.** An independent check of farms and meters ran `farm rotate` four times at a farm. The operator's first `farms rotate` was then not obeyed.

**Cause.** A farm obeys four such requests in 30 days, but counted every rotation against that.

**Fix.** One that its own command asked for is not counted.

**Test.** `test_a_farms_own_rotations_do_not_use_those_up` in `tests/enrolment/test_rotation.py`.
