# A confirmed request to rotate was lost in a power cut

Date: 2027-01-09. Area: keys. Test: `tests/enrolment/test_rotation.py`.

**How it showed.** An independent check of the farm dropped unsynced writes just after `farm rotate`.

**Cause.** The request's file was not synced.

**Fix.** It is, with its folders.

**Test.** `test_a_request_to_rotate_is_on_the_disk_before_it_is_confirmed` in `tests/enrolment/test_rotation.py`.
