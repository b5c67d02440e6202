# One lost share of three stopped commands

Date: 2027-01-10. Area: store. Test: `tests/store/test_slow_copies.py`, `tests/deployment/test_outside_copy.py`.

**How it showed.** In an independent check of the history, the first replica in `operator.toml` lost its share. `apply` and `caps load` then stored nothing, and `farms invite` gave no token.

**Cause.** Every POST waited for that replica's own copy, also a dry run and a login to the page. Its failure left the change in doubt, so the command asked no other replica.

**Fix.** Dry runs and logins wait for no copy. If its own copy fails, or takes over 2 s, a replica confirms a change once another replica's named copy holds it. That is all that the other replica would have required. A default copy doesn't count, since it is on its replica's machine.

Refusing the change, so that the command goes to the next replica, was turned down. A program that can reach only this one could then not even store an emergency order, and a share that hangs is known to be failing only after 20 s.

**Cost.** A change takes 2 s longer at a replica whose share hangs. The copy of a replica of 0.7.0 [does not count](a-spare-that-counted-as-named.md).
