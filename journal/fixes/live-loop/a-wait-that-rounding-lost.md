# The live sum's timer could spin on a simulated clock

Date: 2027-01-10. Area: live-loop. Test: `tests/coordinator/test_live_sum_handover.py`.

**How it showed.** Whole nodes' short seed 520 ended with "something spins". So did live schedule 292, once [the timer had lost its own task](../../decisions/a-workers-tick.md): that schedule's clock had added a microsecond to every sleep.

**Cause.** A deal was due 6e-14 s after the owner's uptime. Added to a Unix time, that is nothing, so the timer did not sleep and the deal was never due. A real clock moves on at once, but a simulated one does not.

**Fix.** What is due within a microsecond is due now. It costs nothing.
