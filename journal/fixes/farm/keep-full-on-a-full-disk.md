# Keep full could not be ended on a full disk

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_farmer.py`.

**How it showed.** The command and the page both refused, so the battery stayed full for up to seven days. Found by an independent check of the farm.

**Cause.** Off was written as a new file.

**Fix.** The file is deleted, which needs no room.

**Test.** `test_keep_full_can_be_ended_on_a_full_disk` in `tests/farm/test_farmer.py`.

**Cost.** None.
