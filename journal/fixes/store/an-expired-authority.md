# A replica started under an expired authority

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_preflight.py`.

**How it showed.** An independent check made a co-op with a clock 31 years slow, and renewed its replica's certificate. The replica started and logged that it was voting,
but nothing could connect to it, and `status replica.toml` said to start it (REP-7).

**Cause.** Only the replica's own certificate had its date checked.

**Fix.** The authority's is checked too, and the replica exits with 2. **Cost.** None.

**Test.** A new case of `test_it_names_the_key`, in `tests/coordinator/test_preflight.py`.
