# `farm status --sent` left out joining and the weather

Date: 2027-01-10. Area: farm. Test: `tests/enrolment/test_joining.py`, `tests/farm/test_weather.py`, `tests/farm/test_loop.py`.

**Found by** an independent check of privacy, which read the code.

**Cause.** Only the link to the replicas recorded what it sent. The application to join and requests for the weather go by HTTP. The tally of live reports also lacked one of their two unmasked marks.

**Fix.** Both are recorded before they leave, and a request that can't be recorded is not sent. The weather's key, and any password in its address, are not kept. The tally counts the reports that doubt the farm's meter.

**Cost.** One more write to the logbook every three hours, or every ten minutes while the service fails. A farm that joined under an earlier release has no record of that.
