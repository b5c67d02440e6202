# Stored types are pinned by a test, and converters register themselves

Date: 2027-01-10. Area: store. Test: `tests/upgrade/test_stored_types.py`.

**Problem.** The rule that any change to a stored type raises its `FORMAT` was only a sentence. A review found two types that had gained fields without it,
one through a type nested inside it. The release before read such a record, wrote it back, and lost the field with no error.

**What is pinned.** The test finds the stored types by the source's own calls of `decode`, so a new one can't be forgotten. It records each one's nested fields, their order where
that is in the bytes, and tags. Class names that are not tags are free to change. An enumeration may gain values, since an earlier release refuses those by itself.
It does not cover the few files that are read with msgspec directly, or a change of meaning under the same name.

**Considered: writing each value in the lowest format that holds it.** A value whose new fields have their defaults would then stay readable by the last release.
It needs a mark on every new field and a walk of each value as it is written, and an upgrade would still stall whenever such a field is in use. A rolling upgrade needs
a cluster-wide switch of the format that is written, so this half-measure was not built.

**The import circle.** The codec imported the converters, which import the types, which import the codec. Now a converter registers itself for a type and its formats, and the codec loads
their package by name when it meets its first old value. Importing the package from each program's start was rejected: a program that forgot to would misread old bytes silently.

A converter used to get every format below the present one. Raising `Saved` to 3 would have sent format 2 through format 1's converter, and dropped a farm's bids.
