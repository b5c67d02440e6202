# The promise check sampled the truth once a second

Date: 2027-01-10. Area: tests. Test: `tests/promise_check/test_rules.py`.

**Problem.** `benchmarks/promises` called USR-1 and P6 broken in 27 cases after a step in load (U10, found by an independent check of the known issues). A farm reads its new load
a few milliseconds before its next command cuts the battery, and reports that draw. The checker looked at the devices once a second, and missed it: the sum was 619 kW, the checker's bound 422, and the true one 695.

**Fix.** Every change of a device was already recorded, and the draw is constant between changes. `TrueDraw` keeps that step function, with the moments at which commands lapse.
A change is now dated by the moment that it took effect, and not by the moment after it was written to disk.

| rule | before | now |
|---|---|---|
| The draw in `status` is true | within the least and most of one sample a second, up to a second after the answer | within the exact least and most, up to the answer. The slack and the window's start are the same |
| A quarter-hour's mean fits its cap; the proof's verdicts and bounds | the mean of 900 samples | the exact integral, so surges between whole seconds count |
| A cap is passed for at most 60 s; only load passes it | one sample a second | unchanged |

Widening the slack would have hidden the false alarm too, and with it real errors of 200 kW.

**Tests.** A surge of 5 ms excuses a shown 85 kW, but not 100 kW, nor a surge outside the window. Surges between whole seconds break a mean. The first and the last fail on the old rules.
The run that showed the fault was not repeated.
