# An old disk passed the gate if a restore had once run on it

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by an independent check of the operator's tools. A lone replica's lost disk turned up and was mounted again. It was served as it was, and a removed login worked.

**Cause.** Any restore that the copy lacked was taken for the operator's later choice.

**Fix.** It stands only if it is no older than the copy, or than the last change that only the copy has.

**Test.** `test_a_disk_that_was_given_up_catches_up_though_it_once_had_a_restore`, in `tests/store/test_catching_up.py`.

**Cost.** This goes by clocks. With a slow one, a restore that has yet to be copied can be undone at the next start, in favour of the later state.
