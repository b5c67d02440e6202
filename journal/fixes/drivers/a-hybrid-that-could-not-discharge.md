# A hybrid that could not discharge

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_endings.py`.

**Problem.** An independent check of the clients ran a SunSpec hybrid with `curtail = true` at night. It drew 150 kW on a share of 90, with no fault.

**Cause.** Its limit is on its whole output, and was held at the export fallback of 0.

**Fix.** The limit allows for the discharge. With no timer, that goes beyond the fallback only as far as a limit on import needs: see [the decision](../../decisions/states-that-outlast-the-controller.md).

**Cost.** Under an export cap, such a hybrid discharges for a price only up to its fallback.
