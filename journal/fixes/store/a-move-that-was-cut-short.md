# An interrupted move left the old address in `operator.toml`

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_replicas.py`.

**How it showed.** Seen once by an independent check of the operator's tools. I sent Ctrl-C to `replicas replace b=HOST` as soon as the change was stored, and ran it again.
The replica moved, but both times `operator.toml` kept its old address too. Every later command dialled that machine.

**Cause.** The address to drop was the cluster's, which by the second try was already the new one.

**Fix.** The address in the replica's old folder is dropped too, unless a replica has it now. `operator.toml` is written before that folder is retired.

**Test.** `test_a_move_that_was_cut_short_is_finished_by_running_it_again` in `tests/deployment/test_replicas.py`.

**Cost.** None. If the old folder was taken out of the co-op's, the address must be removed by hand.
