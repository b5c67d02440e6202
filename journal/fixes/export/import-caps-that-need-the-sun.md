# With no signal, curtailment overloaded a branch that needed its sun

Date: 2027-01-09. Area: export. Test: `tests/sim/test_constraints.py`.

**How it showed.** A reading of the limits found it, and an independent check ran it: with the replica stopped, a branch went from 51% to 141% of its cap.

**Cause.** With no lease a farm kept to its export share, and the shares fit the export cap whatever the import needs.

**Fix.** The import cap wins. Each round works out, for each time of day, how far the week's worst day was over the feeder's cap and each branch's with no sun. A farm with no lease may export its part of that, after a restart too. The branch now goes to 61%. Where that is more than the shares, an alarm says so beforehand.

**What stays open.** A cut-off farm reads the same whether its neighbours pump or not. If they do, the sunny farms must export what the import cap lacks. If not, they must export no more than the export cap. Where the first is above the second, every rule breaches one cap in one of the two cases. It is now the export cap. Load that the last week did not have is covered only as far as the shares go.

**Test.** `test_load_that_lives_on_its_neighbours_sun_keeps_it_whoever_is_cut_off` in `tests/sim/test_constraints.py`. The test after it is expected to fail.
