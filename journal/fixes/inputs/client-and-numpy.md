# The Python client crashed on values from numpy and pandas

Date: 2027-01-10. Area: inputs. Test: `tests/hostile/test_client_arguments.py`.

**Found by** an independent check of the users' work. `caps.add` raised `TypeError` for a `numpy.float64`.

**Cause.** The JSON encoder knew only built-in types.

**Fix.** It converts those values, and raises `UserError` for any other type, or a figure that is not finite.
