# A power cut after `farm page` ruined farm.toml

Date: 2027-01-09. Area: pages. Test: `tests/farm/test_check.py`.

**How it showed.** The file ended in NUL bytes, and the controller never started again. Found by an independent check of the farm and its drivers.

**Cause.** The table was appended with no sync.

**Fix.** `edit_config` replaces the file atomically, for `--go-live` too. It keeps the owner, which a check under sudo did not.

**Test.** `tests/farm/test_check.py`.

**Cost.** None known.
