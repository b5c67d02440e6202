# A refused round was then listed as waiting

Date: 2027-01-10. Area: store. Test: `tests/store/test_copied_versions.py`.

**How it showed.** The promise check saw `rounds` give one round as refused, and later as waiting, once in 89 faults.

**Cause.** By the code, a refusal was waiting only while the vote that completed its majority waited for the outside copies. With fewer votes than that, it was already refused.

**Fix.** The last refusal is waiting until it is signed, as a version is.

**Cost.** While no majority can sign, the last refusal is listed only with `waiting=true`, until the next round ends.
