# A farm gave no status while its battery discharged or refilled its backup

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_held_back.py`.

**How it showed.** An independent check ran the real programs, and `lowmere farm status` had no figures for a running farm. Its log had a traceback for each request. No release has the fault.

**Cause.** The charging that the battery asks for was multiplied by one of numpy's booleans, and so became one of numpy's floats. Those pass for floats with the type checker, but the JSON encoder refuses them. The figure was only used when the plan asked for less, and the tests read the status of a charging farm without encoding it.

**Fix.** The flag is a plain boolean. And `encode_json` takes numpy's numbers, so no other figure can cost a farm its status.
