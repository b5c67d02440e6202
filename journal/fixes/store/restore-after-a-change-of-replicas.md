# A restore onto new machines, after a change of replicas

Date: 2027-01-05. Area: store. Test: `tests/deployment/test_backup.py`.

**How it showed.** Every machine was lost and made again from an up-to-date co-op folder. If a replica had ever been moved, added,
removed or replaced, `restore --replica` failed on all of them: "b does not answer", or "Not known to be one of the cluster's replicas".
Found by an independent review of 2ad6c1b.

**Cause.** The member list was only in the store, which a backup leaves out, and in `member-list.json` on the machines. A founder's folder
went by the founding addresses, and a later replica's by none.

**Fix.** The API gives the member list with `GET replicas` and with each change. `add`, `replace` and `remove` write it into every listed
replica's folder, both when they catch up and after the change, so a command that lost its answer mends the folder when it is run again.
A newcomer's folder gets it only once it is admitted.

**Test.** `tests/deployment/test_backup.py`, `test_a_backup_is_restored_onto_machines_made_from_the_folder_after_a_change_of_replicas`.

**Cost.** One more field in four answers. A folder whose last change was made by an older version still lacks the file, and the restore is then
refused as before; [backup.md](../../../docs/backup.md) says where to get it.
