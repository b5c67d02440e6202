# What a change of owner forgot

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_handover_fields.py`.

**How it showed.** Found by an independent review of the code. A new owner dropped an estimate of 818 kW of export that only checking meters saw, and that quarter-hour's export rose from 63% to 71% of the cap.

**Cause.** Each class picked by hand what to hand over, and nothing noticed a field that was left out. Going through all of them found these too:

- the export that each checking meter had read beyond the sum, and the interval in which solar was being shed;
- the outcome of a dispute over the meters' signs;
- what the quarter-hour still owed, where that was more than its recorded means showed;
- that a meter was frozen, low or high, if it was also silent at that moment;
- the time to the meters' next test, so that frequent takeovers put it off for ever, and ended any test under way.

A clock that was set back forgot the export's findings and the meters' faults in the same way. And export that only a revoked meter had seen was held for minutes more.

**Fix.** All are in the `Handover`. The test lists every field that the loop's source sets. Each is either compared across a handover, in a scenario that sets it, or has a stated reason why losing it is safe.

**Not built.** Handing over the whole state as one record would make the list needless, but is part of a larger redesign. Probes that have led to no finding are still lost, so takeovers delay the finding of a small error.
