# Applying a fresh export moved farms between sections

Date: 2027-01-10. Area: inputs. Test: `tests/enrolment/test_apply.py`.

**Found by** an independent check of the operator's tools. `apply` said "no difference", and stored a change.

**Cause.** The fields that no file states were copied by hand, and one was missed.

**Fix.** They are copied from the one list, `KEPT_BY_THE_CLUSTER`.
