# `farms add` gave a battery no wear

Date: 2027-01-10. Area: inputs. Test: `tests/enrolment/test_stated_assumptions.py`.

**Found by** an independent check of an engineer's work. The farmer's saving "after wear" had none taken off.

**Cause.** The figures for a farm with no battery filled in for every farm.

**Fix.** `farms add` and `fleet import` share one assumption, 0.03, and both state it. Refusing was rejected, since the manual's own example gives no wear.
