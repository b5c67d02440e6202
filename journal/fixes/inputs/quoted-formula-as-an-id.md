# A farm called `'=y` was exported as `=y`

Date: 2027-01-10. Area: inputs. Test: `tests/enrolment/test_apply.py`.

**Found by** an independent check of the operator's tools. Applying the export would have removed that farm.

**Cause.** The reader takes one apostrophe off a formula, and the writer added one only to a bare formula.

**Fix.** The writer also adds one to a formula that is behind apostrophes.
