# `verify` called promises broken where the history had a hole

Date: 2027-01-06. Area: tests. Test: `tests/cluster/test_live_loop.py`.

**How it showed.** The disk filled up for a moment during a run of `tests/cluster/test_live_loop.py`, and P8 was called broken: 60 steps charged
"with no fresh signal". Found by an independent check.

**Cause.** P8 was kept. One host's file lacked the 16 signals of just those steps, though the farms' own records named them as heard. The check
dropped a signal that it could not find, and replayed each farm across the hole as if nothing were missing (MON-6). A write that failed whole left no trace at all.
Cutting holes in that run at random showed a second false alarm: a farm whose update was lost had "reported no such load" (P7).

**Fix.** After a failed write, the recorder leaves a byte that is no event. At any such place, and where steps name a signal that is lost, a farm is not judged until
its next boot, as after a lost message. That is a gap, so the exit code is 5. A lost update may have reported anything.

**Test.** `test_what_a_full_disk_kept_from_the_history_is_a_gap_and_breaks_nothing` in `tests/verify/test_records.py`. The run that showed it now has gaps, and nothing broken.

**Cost.** After a hole, that host's farms are judged only for breaches of the cap, by `dispatch.parquet`, until they boot. A hole that an older recorder left without a trace is seen only if a signal or an interval is missing.
