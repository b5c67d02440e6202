# A lone replica's first image took an unmounted share for a new one

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** It was on the project's own record, and an independent review listed it as a bug. On loopback, the folder that `init` wrote was put back while the share of its `outside_copy` was not mounted. It founded an empty store, and answered.

**Cause.** On loopback a missing file may be a new one, as the released manual has it. The mark that it had been written was in the folder that was put back.

**Fix.** The mark is also kept in the user's state folder. If that can't be written, the file must exist, as it must off loopback.

**Test.** `test_a_first_image_on_loopback_waits_while_its_share_is_not_mounted`, in `tests/store/test_catching_up.py`. Its earlier form never wrote a copy, so it could not tell the bug from a first start.

**Cost.** If the copy is lost for good, it must also be made again as an empty file.

**Left.** The same, with the whole machine put back to before the replica's first start. On loopback that takes every client back too.
