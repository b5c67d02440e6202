# A restart forgot a branch's cap

Date: 2027-01-09. Area: live-loop. Test: `tests/protocol/test_restarts.py`.

**How it showed.** Found by two independent checks. A farm that was cut off under a branch's temporary cap kept within 45 kW. After a restart it drew 80.

**Cause.** After a boot the share was scaled by other code, which knew only the feeder's caps. The required discharge was lost in the same way.

**Fix.** `binding_limits` works out the bounds from the saved record, running or booted. A booted farm gets them with no charging. With no outcome, a branch's usual cap is unknown, and is taken to be the feeder's, which gives the lowest share.

**Tests.** The two that begin `test_a_restart_keeps`, in `tests/protocol/test_restarts.py`.

**Cost.** A farm that boots from an old disk keeps to that disk's caps until it hears an outcome.
