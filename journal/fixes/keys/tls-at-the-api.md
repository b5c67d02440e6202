# The API took TLS 1.2

Date: 2027-01-05. Area: keys. Test: `tests/deployment/test_revoked_keys.py`.

**How it showed.** A client that offered nothing newer than TLS 1.2 was served, though security.md says 1.3.
Found by an independent review of 2ad6c1b.

**Cause.** `ApiConfig.tls` built its own context, and set no minimum. **Fix.** It sets one.

**Test.** `tests/deployment/test_revoked_keys.py`, `test_the_api_takes_nothing_older_than_tls_1_3`.

**Cost.** A control system that posts readings, and has no TLS 1.3, now needs a proxy.
