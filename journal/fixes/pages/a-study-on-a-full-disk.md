# A full disk gave tracebacks, and spoilt a study's folder

Date: 2027-01-09. Area: pages. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of studies and reports filled the disk. `compare` lost its table, and `--out` was refused afterwards.

**Cause.** Results were written in place, outside the code that explains such errors.

**Fix.** They are written beside their place and then moved, a failed draft is removed, and `compare` prints first.

**Test.** `test_a_full_disk_is_a_plain_error_and_leaves_the_folder_usable` in `tests/report/test_every_cap.py`.
