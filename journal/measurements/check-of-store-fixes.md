# An independent check of the fixes to the store, upgrades and inputs

Date: 2027-01-10. Area: store. Test: `tests/store/test_slow_copies.py`, `tests/openadr/test_defaults_3.py`, `tests/upgrade/test_gate.py`.

An independent check ran the real programs of cca02e42 as separate processes, beside those of 0.7.0, on four busy cores. Only the variants of files went straight to their readers.

## What held

| what was tried | result |
|---|---|
| An upgrade from 0.7.0 with named copies and nine farms, on one replica and on three. One of the three went back midway | Every step published a version with all nine farms. Both releases' commands worked |
| The way back: 0.7.0's backup onto empty disks, with the copies left in place and four farms upgraded | A version followed. Each newer copy was kept as `FILE.kept-N` |
| One, two and three shares lost | Changes were confirmed until the last went. Nothing was written to a bare mount point |
| Then every disk rolled back, with one copy stale | A removed login never worked, and all eight caps came back |
| The API, a worker and etcd frozen in turn | An alarm named each, and `replicas list` allowed no stop. Each was replaced within 49 s |
| A lone replica paused for 55 s; its etcd killed | The pause replaced nothing. After the kill it answered in 6 s, and kept its sessions |
| Logouts at a replica of either release | The login's cookies ended at all three |
| One flipped bit in a saved member list | The cluster started, and mended the file |
| 163 variants of files of caps and holidays | No silent misreading, and no crash |
| `apply` with no branches.csv, with ids alone, with decimal commas, and of a fresh export | It changed only what the files stated |
| Every etcd stopped for 0.3 s at a time, for 40 s | No feeder moved |
| The clients' record on seed 7742, for five minutes: 13 faults of 11 kinds, none of them a rollback of every disk | 3,988 calls, and no promise broken |

## Finds

| find | control | state |
|---|---|---|
| [A programme that got no answer held up every OpenADR event](../fixes/inputs/openadr-programme-with-no-answer.md) | 0.7.0, and an answer of 404, kept them | Fixed |
| [In an upgrade, a default copy counted as a named one](../fixes/store/a-spare-that-counted-as-named.md) | Once all were upgraded, the change was not confirmed | Fixed |
| With every etcd stopped for 0.8 s at a time, feeders moved in both runs. In one, all six went to one replica, and were there 30 s later. The store gave no `status` for part of that time, so workers presumably gave their feeders up | None moved at 0.3 s. 0.7.0 also put all six on one | Open |
| In an upgrade, a replica of 0.7.0 says that there is no cap with an id that an upgraded one listed. It knows only the first six digits | An id of 0.7.0's cancelled its cap at an upgraded replica | Open until the upgrade ends |
| Three disks went back to different times, between which two replicas had rejoined. The store then waits for `lowmere recover`, as its log says. That brought back the last cap from the copies | 0.7.0 does the same | Open |

The last of these ended a first run of the clients' record, on seed 7741, after 15 faults had each settled. That record was never checked.

## Leads

- A last row of caps that has only a figure, the sum of those above, is now a cap for all hours. 0.7.0's rule took it for a total. The reply lists it.
- An OpenADR 3 event with a real start and no length but PT0S is now a cap with no end, however old it is. A server that ends events in that way would leave caps behind.
- A forced restore at a replica of 0.7.0 can't match the longer ids in newer audit entries, and so may drop a later cap. This is from the code alone.

## The tests that changed

- Two tests of a round's formats on either side of the gate were deleted, but later changes put the round's records behind the gate again. One is back, for 0.7.0's formats.
- The other deleted tests and cases were of branches that served only 0.6.0, and those are gone.
- The tests of outside copies now make the empty file first, as the manual says. They check all that they did, and more on three replicas.
- The upgrade test compares a cap's id by its first six digits, which is all that 0.7.0 had. The message for an ambiguous holiday changed, and is still checked.
