# A fourth rotation in a round locked the farm out, and left its old keys in

Date: 2027-01-09. Area: keys. Test: `tests/enrolment/test_rotation.py`.

**How it showed.** An independent check of the operator's tools ran `farm rotate` four times. Each said that it had succeeded.

**Cause.** The owner took three in a round, and the command did not wait for the owner.

**Fix.** The command ends once an owner has welcomed the new keys. After three, the owner delays each by twice as long as the last, from 5 s. That still bounds a hostile farm to 12 writes an hour.

**Test.** `test_each_of_many_rotations_in_one_round_is_confirmed_only_once_the_old_keys_are_refused` in `tests/enrolment/test_rotation.py`.
