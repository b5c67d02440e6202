# With no prices, the backup was not refilled

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_staying_full.py`.

**How it showed.** Neither a used backup nor keep full charged, on a feeder with room. Found by an independent check of the farm and its drivers.

**Cause.** With no prices the farm's bounds were closed, and it bid nothing.

**Fix.** The bounds need no prices. The farm bids at the lowest step, as every priced farm does.

**Test.** `tests/farm/test_staying_full.py`.

**Cost.** None known.
