# A new field of the roster changed every fleet's digest

Date: 2027-01-10. Area: store. Test: `tests/upgrade/test_fleet_digests.py`.

**How it showed.** The test that opens a run of the last release failed, an hour after it was written: `report` said that the run was made on another fleet. No release has the fault.

**Cause.** A run names its fleet by a digest of the rosters, less the later fields that have their defaults. `kept_sections` was added to the roster, and not to that list.

**Fix.** It is listed. A quick test now compares a fleet's digest with the one that the last release's own code gives it.
