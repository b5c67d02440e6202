# `caps cancel` lifted another farm's cap

Date: 2027-01-10. Area: inputs. Test: `tests/timed_caps/test_api.py`.

**Found by** an independent check of the core. Among 4,800 caps two had one id, and cancelling the later lifted the earlier.

**Cause.** An id was 24 bits of a hash, and the first match was taken.

**Fix.** An id has 64 bits. Its first six digits or more still cancel a cap, if no other's begins with them, so ids that were noted earlier work. A restore matches older audit entries by that prefix.
