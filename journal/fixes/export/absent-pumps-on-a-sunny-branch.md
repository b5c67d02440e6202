# Curtailment overloaded a branch whose pumps were cut off

Date: 2027-01-09. Area: export. Test: `tests/sim/test_constraints.py`.

**How it showed.** A reading of the journal found it, and an independent check ran it: with five of its farms stopped, a branch went from 63% to 131% of its cap.

**Cause.** All reserves together counted for at most half the branch's cap when a cut in export was sized.

**Fix.** Absent farms, and load that the operator has stated, count in full. The branch now reaches 88%. The guard and sites at their connections count for [no more than the measured import](absent-farms-that-lifted-export.md). In a roll-out those pass both caps together, and the export cap would never be held. A checking meter's excess and a farm's load beyond its listing counted in full at first. Random studies then showed one high meter taking export to 327 of 100 kW, so they are limited likewise.

**Test.** `test_load_that_lives_on_its_neighbours_sun_keeps_it_whoever_is_cut_off` in `tests/sim/test_constraints.py`.

**Cost.** If the absent farms' load stops unseen, export can pass its cap: see [the case with no signal](import-caps-that-need-the-sun.md).
