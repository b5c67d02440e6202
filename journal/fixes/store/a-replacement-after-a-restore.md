# After a restore, replacing a replica took every farm's share for a week

Date: 2027-01-06. Area: store. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check of the operator's tools restored a backup and then replaced a replica, as the guide says. Every farm's share went from 90 kW to 0,
and `farms change` could not raise it (ORD-6). In fallback each battery then carried its farm's whole load, and never charged.

**Cause.** Two fixes met. When a replica is revoked, a farm forgets its listing, and has no share until the owner tells it again. For a week after changes are lost,
the owner tells no farm of a higher share than it says that it has, which was now 0.

**Fix.** The farm remembers the share that it forgot, and gives it in `Hello.own_share_kw`. That is only a bound: the owner sends the lower of it and the roster's.
In that week, a share that the revoked replica had falsely lowered stays low, and one that it had raised is cut to the roster's.

**Test.** `test_a_revoked_replica_costs_a_farm_no_share…` in `tests/enrolment/test_greeting.py`.

**Cost.** A new last field in `Hello` and in the farm's saved state. Older programs skip it.
