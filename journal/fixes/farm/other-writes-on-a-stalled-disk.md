# A new replica list on a stalled disk stopped the battery

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_after_a_boot.py`.

**How it showed.** While a farm's disk stalled, the operator removed a replica. Its battery got no command for 59 s. Found by an independent check of the core.

**Cause.** Only the state file's write had a limit on its wait. Keys, certificates, the replica list, addresses and `boot.json` were written on the loop that commands the battery.

**Fix.** All go through `ImpatientWriter`. Keys and certificates share one, so that a late renewal can't overwrite rotated keys, and are tried again. The rest wait a second, and then land in their turn.

**Test.** `tests/farm/test_after_a_boot.py`.

**Cost.** None measured.
