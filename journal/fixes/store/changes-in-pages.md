# Only the last 100,000 changes could be read

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_client_arguments.py`.

**Found by** an independent check of the operator's tools. `changes --last 100110` was refused.

**Cause.** The route had a limit and no paging.

**Fix.** Each entry has an `id`, the route takes `before`, and the client reads page by page, also into the history files.
