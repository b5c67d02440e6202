# A missing outside copy passed for a new one, or was skipped

Date: 2027-01-10. Area: store. Test: `tests/store/test_catching_up.py`.

**Problem.** Both were found by an independent check of the known issues and of the units.

- A lone replica on loopback took a missing file for a new place, unless its disk or the state folder had a mark. An image of the whole machine from before the first start has neither. With the share not mounted, it founded the co-op again and forgot confirmed changes.
- Several replicas logged a copy that they could not read, and went on. The unit did not wait for NFS or SMB, so after a common boot on old disks all could skip the comparison.

**Options.** A true first start and that image are the same bytes, so no rule on the machine can tell them apart.

| option | why not |
|---|---|
| A third mark, elsewhere on the machine | It is rolled back with the rest |
| Looking in `/etc/fstab`, or at the device number | It guesses, and misses automounts and other tools |
| Taking a missing file for new only soon after `init` | An image that is put back soon still loses changes |
| `init` demands a place, or the word `none` | The default of several replicas is safe within the fault model, and so is a trial's |
| **A lone replica's named copy must exist, and may be empty** | chosen; it was already so off loopback |

Among several, a replica whose named copy can't be read now tries for 20 s, and then until another replica has compared its own. Waiting for a majority was turned down: one dead replica and one broken share would stop rounds that have a quorum. The state folder's mark now counts among several too.

**Cost.** One `touch` for a new lone replica on loopback with its own path. If every share is down and every replica restarts, nothing is served until a share is back or its copy is given up.

**Left.** Several replicas need not make the file first, as their manual never asked for it. So if every machine goes back to before its first start while every share is unmounted, they found the co-op again. The copies are then kept as `FILE.kept-N`. That is limit L8.
