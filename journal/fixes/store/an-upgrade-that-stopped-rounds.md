# An upgrade that stopped rounds, and failed the other replicas' readiness

Date: 2027-01-10. Area: store. Test: `tests/upgrade/test_mixed_replicas.py`.

**How it showed.** Found by an independent check on the real programs: three replicas and ten farms of 0.6.0, with one replica upgraded and owning the feeder.

- The other two answered `status`, `/metrics` and `/readyz` with HTTP 400, "written in format 5".
- When the upgraded replica was stopped, no round was published in 70 s, with rounds of 20 s. Rounds went on only once it was back.

**Cause.** Two formats had been raised, by the rule that an earlier release must refuse a changed type. A round's first entry had not changed since 0.6.0, and an owner can't start without reading it. The record of the draw had gained fields, and every replica's monitor reads it.

**Fix.** The first entry is format 2 again. Owners write the record of the draw as format 4. 0.6.0 skips keys that it does not know, but refuses a longer array, so the new ends of two arrays are stored under new keys. An owner of 0.6.0 drops what it does not know, and would not have used it.

**Options.** These were not built.

- A new key for format 5 would leave an earlier owner with a stale record, so it would lose the restrictions and this quarter-hour's mean. Writing both keys would double a write that is made each second.
- Writing format 4 only while an earlier replica runs needs every owner to follow the others' versions, and fails for one that comes back.

The release after this one can write format 5, and delete `encode_as_format_4`.
