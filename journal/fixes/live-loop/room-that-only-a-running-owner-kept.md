# No room was kept before a feeder's first owner, or for long timeouts with no owner

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_running_mean.py`.

**How it showed.** An independent reading of the journal found both, noted as left over.

**Cause.** A gap began only at an earlier reading. And only the live loop kept room for batteries that run on when their controllers die.

**Fix.** The time before the first reading counts at the farms' declared peaks, with the design rise. Counting it as any other gap stopped the charging of a roomy feeder. The fallback allowance leaves the same room for long timeouts as the loop does (`tests/live_loop/test_long_timeouts.py`).

**Cost.** A new feeder whose peaks pass its cap charges less in its first quarter-hour. Fallback allowances fall by 6% of the power of batteries with a 60 s timeout, and at most 3.7% of the cap.
