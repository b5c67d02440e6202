# Over 64 threads on one client had changes cut off

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_client_arguments.py`.

**Found by** an independent check of the clients. Of 100 threads that each added a farm, a third got "may or may not have been made".

**Cause.** The API closes a login's oldest connection beyond 64, even in mid-change.

**Fix.** A process has at most 32 requests of one login under way, and the rest wait.
