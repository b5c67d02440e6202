# Farms whose lines were cut were not called silent

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_silent_farms.py`.

**How it showed.** Found by an independent check of the core. With hourly rounds, three cut-off farms were still not named after ten minutes.

**Cause.** A farm was in touch until its socket closed, or a check gave up on it.

**Fix.** A relay sends a WebSocket ping after 5 s of quiet, and tells the owner of farms that have been quiet for 10 s. It counts its own looks, so its pause names nobody. In the same case the three were named after 13 s.

Hanging up was turned down: a ping can wait behind a long message on a slow line. TCP's keep-alive misses a program that hangs, and the live sum does not run on every feeder.

**Test.** `tests/deployment/test_silent_farms.py`.

**Cost.** A ping and its answer for each farm every 5 to 10 s. Their cost at 100,000 farms was not measured. The message to the worker has one more field, which earlier releases pass over.
