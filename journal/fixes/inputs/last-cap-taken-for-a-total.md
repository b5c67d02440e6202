# `caps load` dropped a last row as a total

Date: 2027-01-10. Area: inputs. Test: `tests/timed_caps/test_schedules.py`.

**Found by** an independent check of an engineer's work. Of caps for months 1, 2 and 3, March had none, since 1 + 2 = 3.

**Cause.** A row with an empty first cell was a total if any one figure added up.

**Fix.** In a file of caps, a total must say so in its first cell. The same mistake could drop a last farm called Max, so in every table that is not a series each figure of a total must be a sum, a mean or the count. Requiring only that would not have mended caps: three months at 500 kW pass it.
