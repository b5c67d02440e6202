# Tests that were changed to take real time out of them

Date: 2027-01-10. Area: tests. Test: `tests/schedules/whole/test_sudden_caps.py`.

None was deleted. [The decision](../../decisions/time-in-tests.md) has the reasons.

## Moved to simulated time

Both tests of `deployment/test_emergency_cap.py` still run on real replicas, with every assertion, but wait for 120 s where they waited for 30. Their rounds are an hour long, so they still show that no change waits for one.
The 30 s are now held by tests of the same names in `schedules/whole/test_sudden_caps.py`, step for step. The first real one is renamed `test_a_cap_waits_for_no_round_and_outlives_the_owner`.
The simulated feeder has ten farms. In the first test its cap is 500 kW, cut to 250, where the real one's is 600, cut to 300; its draw is that of its farms and 500 kW more, where the real one posts 400.

Each bug was planted in `replica/owner/operator_changes.py`, and run against the two old tests with their 30 s, and the two new ones.

| planted bug | old | new |
|---|---|---|
| `take` sleeps for 35 s before it reads the operator's changes | both fail | both fail |
| `take` does not call `_revise`, so a cap waits for the next round | both fail | both fail |
| `take` does not call `_follow_meters` | both **pass** | both fail: draws are summed beside two meters |

## Marked `deadline`, and otherwise unchanged

They hold a real program to a time, and the simulator has no such program.

| file | tests | limit |
|---|---|---|
| `drivers/test_home_assistant.py` | the blueprint stops the battery; a late setpoint is swept away; the docs' battery | the hold and 1 s |
| `drivers/test_mqtt.py` | a command expires when the broker dies; a reading goes stale; garbage is silence at once | the hold and 1 s; 10 s |
| `drivers/test_sunspec.py` | a dead or frozen controller leaves the battery idle | the hold and 1 s |
| `openadr/test_replicas.py` | events become caps | 30 or 60 s a step |

## Other changes

| test | change |
|---|---|
| Every `async` test without `cluster` or `tools` | Its limits are the same, but on the jumping clock, on which computing takes no time. So none of them can catch code that is merely slow to compute |
| `deployment/test_asking.py`: a command outlasts a stall | It is `async`, so that the command's pause of 0.25 s is not a real one |
| `cluster/test_rounds.py`: duplicate and stale uploads | The upload window is 10 s, and was 3. It had not failed. It asserts that every punctual farm was counted, and nothing of the time |
| `deployment/test_operating.py`, `test_wrong_clock.py`, `meter/test_cluster.py` | They take the time from `time.time()`, which starts at 10:01 UTC, and not from `datetime.now()` |
| 210 test functions that take half a second or more, with their variants | They run in `make test-all`, and no longer in `make test` |
