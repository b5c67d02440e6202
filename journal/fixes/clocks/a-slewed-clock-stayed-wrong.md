# A slow clock that was slewed right was called wrong for good

Date: 2027-01-10. Area: clocks. Test: `tests/farm/test_round_start.py`.

**Found by** an independent check of the clients. The battery idled until a restart.

**Cause.** A slew moves the uptime too, so the smaller error was taken for a delayed message, and ignored.

**Fix.** While its clock counts as slow, a farm that sees such a change greets again, and goes by the fresh answer.
