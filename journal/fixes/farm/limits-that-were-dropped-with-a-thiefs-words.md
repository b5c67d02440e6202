# A farm dropped its own limits with a revoked replica's words

Date: 2027-01-10. Area: farm. Test: `tests/timed_caps/test_farm.py`.

**How it showed.** An independent check replaced a replica under a tree of limits, and a branch exported 226% of its cap for 2 s. In a model, a farm with Keep full on then charged at 40 kW under its own limit of 10. No release has such limits.

**Cause.** A replica list that may revoke makes a farm drop the prices and caps that it has heard, since a thief may have sent them. It hears them again when it connects. Meanwhile no cap meant no limit.

**Fix.** A farm that holds no prices and caps charges nothing, and exports only what an import cap needs. Keeping the old limits instead would let a thief's limit of 0 outlast its revocation.

**Changed tests.** `test_a_new_list_lengthens_no_command_and_one_that_revokes_ends_the_awards_release` reads the allowance a second before the list, and now demands no charging at all after a revocation. `test_sun_that_returns_after_curtailment_does_not_add_to_the_award` opens a round first, with the same assertion.
