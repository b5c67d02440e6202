# With `--json`, a bad argument printed no JSON

Date: 2027-01-09. Area: live-loop. Test: `tests/deployment/test_commands_files.py`.

**How it showed.** Found by an independent check of the operator's tools. Standard output was empty.

**Cause.** Only Lowmere's own errors were printed as JSON.

**Fix.** The parser's errors and an unanswered question are too.

**Test.** The two on JSON in `tests/deployment/test_commands_files.py`.

**Cost.** None.
