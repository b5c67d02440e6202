# Two checks that failed on new seeds

Date: 2027-01-09. Area: tests. Test: `tests/schedules/whole/test_whole_nodes.py`.

## A false breach of P8 after refused writes

**How it showed.** `python -m tests.schedules.whole --harsh --first 71010` said that a farm charged 3.9 kW on a grant of 0.

**Cause.** The checker was wrong. It saw only the commands that an inverter took, and this one had refused them all for six minutes. So it added an increment of 4.0 kW to a discharge of 5.5 kW that had long run out.

**Fix.** It now sees refused commands too, and holds them to the same bound. That seed is among those of `tests/schedules/whole/test_whole_nodes.py`.

## Still open: charging that is asked of a nearly full feeder

**How it showed.** `test_a_farm_overstates_its_demand_while_farms_with_spikes_leave[from-then-on]` passes with the usual seed, and failed with 11 of 11 other draws. The cap held each time. The test also asks for 500 kW of charging in each quarter-hour, and got as little as 457.

**Cause.** Reserves for 40 absent farms and the guard take 7,212 of 10,000 kW. With the load and the liar's report, that leaves about 660 kW, of which the loop keeps a margin for the sum's noise. 0.5.0 charges the same to within 3 kW on three seeds, so no later fix caused it.

**Why it stays.** It costs only saving, and more charging needs a smaller margin. The test keeps its limit, and the one after it in `tests/scenarios/test_unseen_load.py` runs other seeds, and is expected to fail.
