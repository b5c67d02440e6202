# A silent replica raised no alarm of its own while the store was being compared or restored

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_monitor.py`.

**How it showed.** `benchmarks/promises OUT --minutes 20 --stop-when-ready --replicas 3 --layout branches --ending recover --seed 9317`, at c8bc501b, called MON-1 broken in 1 of 6,017 cases.
One replica was dead, and another had just restarted. For one answer, `status` had the alarm `restore_unfinished`, and not `replica_not_voting`. It did not say that all was well.

**Cause.** That answer is made without reading the store, and had only its one alarm. 0.6.0 does the same. A monitoring system saw the dead replica's alert end, for as long as the comparison or the restore took.

**Fix.** The answer also has an alarm for each replica that is not voting. The run was not repeated.
