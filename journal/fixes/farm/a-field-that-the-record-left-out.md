# `farm status --sent` left out a field that goes in the clear

Date: 2027-01-10. Area: farm. Test: `tests/privacy/test_sent_fields.py`.

**Found by** an independent check of privacy. A `MaskedShare`, built again from what was listed, was 32 bytes short.

**Cause.** Four of the five fields of `Gaps` were copied by hand, and `today` was not.

**Fix.** The record goes through the type's own fields. It costs nothing.
