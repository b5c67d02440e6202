# Tests that depended on the minute, on a race between dials, or on a grace of 2 s

Date: 2027-01-10. Area: tests. Test: `tests/schedules/whole/test_outages.py`.

A gap in the live sum now holds charging back until its quarter-hour ends. Every test of real processes that waits for charging was read for that. Only the deployment guide has both a gap and no meters.
The others have two meters, work out a farm's limits with a signal of their own, or run on a simulation's clock. All times below are from five busy cores.

| test | what was wrong | change |
|---|---|---|
| `deployment/test_guide.py` | Two cases took 9 and 13 minutes, since one waited in real time for a quarter-hour's end | One case. It lands 420 s into a quarter-hour, and requires `status` to give at least those seconds as the reason. It then skips to 30 s before the end, and requires the reason's seconds to fall under 210, and charging to resume |
| `schedules/whole/test_outages.py`, new | | Outages that end 60, 420 and 780 s into a quarter-hour, with no skip. Each requires the reason, and within 60 s of the end every battery charging, 75% of the cap in use, and no reason |
| `meter/test_wall_clock.py` | It began at any minute, and may wait for its quarter-hour's end | It begins at 10:10 UTC, so that wait is at most five minutes, if its set-up takes less than that |
| `enrolment/test_stolen_replica.py` | A farm that was sent to the thief soon dialled an honest replica too, and took the first to answer | It dials the thief alone. The thief's false addresses are now on a port that the test holds, and no longer ports 1 to 999 |
| `cluster/test_rounds.py`, three tests; `cluster/test_replica_faults.py`, crashed farms | They assert exact counts of checks or farms, and a keeper had 2 s to answer | The grace and the farms' patience are 10 s, and a check has 120 s. No assertion changed |

**What failed.** The guide first allowed 150 s for charging after the skip. On starved cores the store stalled, the owner changed three times in that while, and the test failed. Each change is a new gap.
So a wait for charging now lasts to the quarter-hour's end, but only if `status` gives a gap as the reason. With no reason it is 120 s.

**A wrong guess.** The stolen replica's test was suspected of needing a handshake within a farm's least patience, 0.01 s. It does not: a first dial has 120 s, and the wait for a welcome doubles.
One run timed out after 120 s in its last part. The race between dials fits that, but was not reproduced.

**Looser.** The guide's waits for charging had 120 s each. Any gap that `status` names now extends one to 120 s past the quarter-hour's end. Two such waits can outlast the test's 2,100 s.

**Left.** An owner waits 0.75 s for the last tenth of its farms, which no setting changes. `cluster/test_apart.py` needs restarted parts back within five rounds; they rejoined within one.
`meter/test_wall_clock.py` still holds real programs to 30 s, beside other tests.
