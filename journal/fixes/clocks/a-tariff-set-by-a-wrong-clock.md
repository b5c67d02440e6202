# `tariff set` trusted an outvoted clock

Date: 2027-01-10. Area: clocks. Test: `tests/hostile/test_a_replicas_wrong_clock.py`.

**How it showed.** In an independent check of the operator's tools, a replica that was a day fast took new rates, and the old ones held for another day. A day slow, it changed past prices.

**Cause.** Setting and removing terms keep the past prices up to now, and did not check the clock, as loading does.

**Fix.** Both answer 421, so the command asks another replica.

**Cost.** One read.
