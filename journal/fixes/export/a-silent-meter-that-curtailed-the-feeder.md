# One silent meter made curtailment overload the feeder

Date: 2027-01-09. Area: export. Test: `tests/sim/test_constraints.py`.

**How it showed.** An independent check of the caps, on the real programs, silenced one of two meters. The draw went from 506 to 1,077 kW, under a cap of 900.

**Cause.** A lease on export needed two meters that agreed, and only branches' import limited a cut.

**Fix.** Any usable meter gives a lease. Export goes by the meter that shows more export, and import by the one that shows more import. The feeder's own import limits a cut as a branch's does. The draw now stays at 506 kW.

**Test.** `test_no_fault_of_one_meter_makes_curtailment_overload_the_feeder` in `tests/sim/test_constraints.py`.
