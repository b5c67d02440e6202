# A rollback or a restart undid a logout, and a restore logged nobody out

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_logouts.py`.

**How it showed.** In an independent check of the core, cookies that had got 401 got 200 again once all data folders were rolled back. They also outlasted a restore. A logout with no quorum was forgotten if its replica restarted.

**Cause.** A logout had no audit entry, so no outside copy showed its loss. A cookie's stamp changed only if audited changes were lost. Logouts that waited for a quorum were only in memory.

**Fix.** A logout is an audited change, so its loss makes the store catch up, which ends every session. The stamp includes the revision of the last restore or recovery. A logout is saved in `data/logouts` before the answer, and none is stored until the replica has passed its start gate.

The key stays where 0.7.0 reads it. A count in the login's record would have changed a stored type.

**Cost.** One audit entry for each logout. A cluster that has ever been restored logs everyone out once, in the upgrade.
