# A half-restored store denied what it did not hold yet

Date: 2027-01-05. Area: store. Test: `tests/hostile/test_a_half_restored_store.py`.

**How it showed.** An independent check lost all three disks, and killed `restore --replica` between its writes. `lowmere status` said that the store had no quorum, or was being founded, and not that a restore was unfinished (BAK-3).
A control system's sound token got 401, "not that meter's, or has been revoked". Killed later, `lowmere changes` lacked the backup's entries (USR-1).

**Cause.** A store with no settings was taken for one with no quorum. Each route answered from whichever keys were back.

**Fix.** In an empty store the settings go back last of all. Until then, every login, posted reading and join gets 503, with the advice to run the restore again, and `status replica.toml` raises `restore_unfinished`.
Readings and joins get 503 from a store that is still empty too.

**Cost.** One more read of the store for each posted reading and each join. A restore into an empty store can be finished only with `--replica`, as it was begun.

**Test.** `tests/hostile/test_a_half_restored_store.py`.
