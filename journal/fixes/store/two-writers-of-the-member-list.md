# Two writers of the member list

Date: 2027-01-05. Area: store. Test: `tests/store/test_member_list_file.py`.

**How it showed.** `replicas add` said "can't write ...: No such file or directory", though the replica had been added: once in four
runs at once of `test_one_replica_grows_to_three_and_is_then_replaced_elsewhere`.
Who found it was not recorded.

**Cause.** The command saves the member list in each replica's folder, and a replica that runs from that folder saves it too.
Both used one temporary file, and the slower found it renamed.

**Fix.** They take a lock on the folder. **Test.** `tests/store/test_member_list_file.py`. **Cost.** None.
