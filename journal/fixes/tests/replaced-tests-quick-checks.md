# Tests that were replaced to end failures by chance

Date: 2027-01-08. Area: tests. Test: `tests/cluster/test_live_loop.py`.

The reasons and timings are in [quick-checks.md](../live-loop/quick-checks.md). No limit was widened, and no test left `.ci/run`.

| test | before | now |
|---|---|---|
| `cluster/test_live_loop.py`: `..._do_what_their_study_does` | The run and its study drew different noise, and the run's cuts were replayed into the study. Farms' means had to agree to 5% | Both draw the same noise, and no cut is replayed. Every old limit stays. Each farm's power must also agree to 1e-6 kW in each interval: for all three hours with two meters, and for the first hour otherwise. The study gets its inputs in the cluster's order (`as_on_a_cluster.py`). The run's waits are longer (`PATIENT`), since it has no replica fault and one late step would end the equality |
| the same file: `..._follows_its_study_through_a_killed_and_a_paused_owner` | | The same faults and limits; its study gets its inputs in the cluster's order |
| every test that runs `simulate` | The live sum's rounding and noise came from the system. Farms began with their batteries untimed | Both follow from the seed. Farms begin with the true response time, as in a study, and time it afresh after a crash. Pads are still random. The real noise is still used in `secagg/`, `schedules/` and on the wall clock |
| `schedules/test_schedules.py`: `test_as_many_schedules_as_fit_in_a_minute_...` | Seeds 0 to 99, and as many more as six processes reached in 50 s: an estimated 1,000 at most | Seeds 0 to 1,199 on any machine, in twelve tests. The tally of faults is required of the first hundred, as before |
| `verify/test_planted_bugs.py` | A bug went before the first line that matched | Exactly one line must match. `test_planted_places.py` checks that, and the planted line's names, with no cluster |
| its "push before commit" and "no reserve for absent farms' charging" | Each matched two lines | The same lines of code, at the places that were meant |
| its "bids pass their ceilings" | It doubled a variable that has gone | It doubles the claim, of which that was a multiple |
| its "the allowance is raised, but not its terms", "the allowance is more than the room" and "a sale is published without passing" | The run waited out a stalled round | It is stopped once the history shows the bug. The same invariants must break |
| `drivers/test_mqtt.py`: `..._older_than_control_allows_for_...` and `test_the_reserve_is_sent_...` | They slept 0.5 s | They wait until the driver has heard a later message |
| `meter/test_sources.py`: `test_mqtt_comes_back_after_the_broker_does` | It slept 1 s | It waits until the publisher has subscribed again |
| `deployment/test_guide.py`: `test_the_deployment_guide` | It required equal grants just after the clocks' four-hour jump | The same steps and limits, with the jump and the proof after the steps that require equal grants |
| every test with Hypothesis | Most had new examples in each run, and some a deadline | As many examples, the same in each run, with no deadline. `--draw N` gives new ones |
| tests that take 1 s or more with their variants, and those that share a fixture with one | Those under about 10 s were in `make test` | Only in `make test-all` |
