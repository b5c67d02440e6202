# One feeder's ended rows refused every feeder's caps

Date: 2027-01-10. Area: inputs. Test: `tests/timed_caps/test_api.py`.

**Found by** an independent check of an engineer's work. A file with a coming cap for north and a past one for south stored nothing.

**Cause.** A request whose caps had all ended was an error, and there is one request for each feeder.

**Fix.** It is passed over like any other ended row, and the reply says so.
