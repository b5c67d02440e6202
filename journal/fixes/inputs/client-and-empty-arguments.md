# Empty arguments of the Python client meant everything

Date: 2027-01-10. Area: inputs. Test: `tests/hostile/test_client_arguments.py`.

**Found by** an independent check of the clients. `farms.invite("")` voided every farm's token, and `operators.add(name, feeders=[])` made a full operator.

**Cause.** The API takes an empty `site_id` for all farms, and the client took an empty list for one that was left out.

**Fix.** Both raise `UserError`, before any request.
