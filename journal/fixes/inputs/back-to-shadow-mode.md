# Going back to shadow mode erased a live record

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_records.py`.

**How it showed.** The quarter-hour's discharge and saving became 0. Found by an independent check of the farm and its drivers.

**Cause.** The restart zeroed both, and its record replaced the row.

**Fix.** Rows are [sums of parts](../clocks/a-clock-set-after-a-start.md). A shadow part adds only its demand and sun to a live row.

**Test.** `tests/farm/test_records.py`.

**Cost.** None known.
