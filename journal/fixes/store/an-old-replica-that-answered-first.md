# In mid-upgrade, `status` failed on the replica that was left

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_commands_files.py`.

**How it showed.** Found by an independent check of the upgrade. `status` and `replicas list` exited with 2: "written in format 4".

**Cause.** The first replica asked could not read a new owner's record, and its 400 was taken as final.

**Fix.** A command asks the next replica after that error. A new key for the record would have mended only that one record.

**Test.** The last of `tests/deployment/test_commands_files.py`.
