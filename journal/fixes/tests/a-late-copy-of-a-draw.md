# `verify` blamed a farm for a copy that the faults file had sent

Date: 2027-01-06. Area: tests. Test: `tests/verify/test_records.py`.

**How it showed.** An independent check of the promises ran 900 farms with duplicated messages on a slow machine. `verify` called P6 broken five times: "drew in (1, 1), but its disk had (1, 3)" (MON-6).

**Cause.** A duplicate goes to another replica, once that has been dialled. By then the farm had saved and answered later attempts, and the check wanted its disk to name this one.

**Fix.** A draw that the farm has already sent may leave again when the disk is further on. It must still be the same bytes, and a first sending is held to the old rule.

**Test.** `test_only_a_copy_of_a_draw…` in `tests/verify/test_records.py`.

**Cost.** None.
