# A folder from before `outside_copy` was set answered from its old state

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by an independent check of the operator's tools. A lone replica's copy was moved, and its folder was later rolled back. A cap was gone, and a removed login worked.

**Cause.** `replica.toml` was rolled back too. It named the abandoned copy, which was as old as the disk.

**Fix.** The state folder always records which copy was last written. If the replica's folder does not know of that one, the gate compares the store with it first.

**Test.** `test_a_folder_from_before_the_copy_was_moved_catches_up_with_the_new_one` in `tests/store/test_catching_up.py`.

**Cost.** At first a lone replica also waited for a copy that the operator had given up by deleting the disk's mark. A folder with no mark now passes over a later copy that can't be read, but only if it names an empty file: a first image has no mark either. A whole machine's rollback takes the state folder too, so take a new image after moving the copy.
