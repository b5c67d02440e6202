# An abandoned `tariff load` undid a later `tariff unload`

Date: 2027-01-09. Area: inputs. Test: `tests/hostile/test_late_requests.py`.

**How it showed.** An independent check of the operator's tools held a request in a proxy, and let it go after the prices had been loaded and unloaded.

**Cause.** A late change is refused if a key that it read is newer than the command. A deleted key has no revision.

**Fix.** Every change that deletes also writes one marker, and every change that creates a key reads it.

**Test.** `test_a_late_command_does_not_bring_back_what_was_deleted_since` in `tests/hostile/test_late_requests.py`.
