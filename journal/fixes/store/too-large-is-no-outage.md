# A change that was too large for the store was called an outage

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_commands_cut_off.py`.

**Found by** an independent check of the core. An `apply` that rewrote 22.7 MB of caps got 500, and exited with 3.

**Cause.** The API did not catch etcd's refusal, and took the write for one that may have been made.

**Fix.** It answers 413. `apply` and `caps load` then send each half, until the parts fit.
