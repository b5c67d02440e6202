# A minor state took the headline from an overload

Date: 2027-01-10. Area: pages. Test: `tests/page/test_verdicts.py`.

**How it showed.** An independent check of the pages set a cap of 250 kW under a draw of 410. The headline was "New cap not checked yet", and then "3 rounds refused".

**Cause.** A flow that reads over its cap, but is not certain to be, ranked last.

**Fix.** It ranks next after the alarms.
