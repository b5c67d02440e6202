# A round called a low meter silent

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_bad_meters.py`.

**How it showed.** Found in the log of an independent check of export meters. Beside the right alarm, a round said that the meter had sent no reading.

**Cause.** A round judged the meters as of the last signal. A reading that had come since then was in the future, which counts as silence.

**Fix.** It judges them as of the last reading, if that is later.

**Test.** The last in `tests/live_loop/test_bad_meters.py`.

**Cost.** None.
