# A second confirmation made the same token

Date: 2027-01-05. Area: keys. Test: `tests/deployment/test_revoked_keys.py`.

**How it showed.** By reading, and then in a test. After a second theft, a backup from before the first brings back the first token. Confirming then made the very token that the second thief had seen.
Found by an independent check.

**Cause.** The new token was derived from the old one alone, so that a second try makes the same.

**Fix.** It is derived from the number of the replica list in force too.

**Test.** `tests/deployment/test_revoked_keys.py`.

**Cost.** None.
