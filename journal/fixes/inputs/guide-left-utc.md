# The deployment guide left the co-op on UTC

Date: 2027-01-10. Area: inputs. Test: `tests/enrolment/test_stated_assumptions.py`.

**Found by** an independent check of an engineer's work. A 17:00 schedule held from 18:00 in summer.

**Cause.** The guide's `init` named no zone, and nothing compared the co-op's with a tariff's.

**Fix.** The guide names it, and `tariff set` says when the two differ.
