# A thief's lease deleted keys after the confirmation

Date: 2027-01-05. Area: keys. Test: `tests/enrolment/test_confirmation.py`.

**How it showed.** An independent check put an etcd lease on a temporary cap and a roster, and left their values alone. The review was right, and was confirmed. When the lease ended, etcd deleted both.
A register that goes that way admits any certificate from the farms' authority, which the thief keeps.

**Cause.** Lowmere uses no leases, so nothing looked for one.

**Fix.** The confirmation first frees every key from any lease, and then reviews the store. A key that ran out before that changes the digest.

**Test.** `test_what_looks_right_in_the_review_does_no_harm_later`, in `tests/enrolment/test_confirmation.py`.

**Cost.** One more request to etcd in a confirmation.
