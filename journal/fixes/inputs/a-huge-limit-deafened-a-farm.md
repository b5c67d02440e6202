# A huge limit made a farm ignore every later cap

Date: 2027-01-10. Area: inputs. Test: `tests/timed_caps/test_api.py`.

**Found by** an independent check of the clients. After an export limit of 3.4028235e38 kW, it drew 120 kW under a confirmed 30.

**Cause.** The API had no upper bound, and the farm refuses a whole message with such a figure.

**Fix.** The API takes at most 1e9, like every other amount.
