# Cluster tests that moved to the simulator, and tests made strict again

Date: 2027-01-09. Area: tests. Test: `tests/meter/test_wall_clock.py`.

## Moved to `tests/schedules/whole`

These ran on the wall clock with unseeded noise, so a busy machine could fail them. The first also had a limit of 30 real seconds, and could wait a quarter of an hour.
Each keeps its name, nearly, and its assertions. The simulator's checker now judges every step as well. All have three replicas and the model of etcd.

| was in | test | is in | seconds | what differs |
|---|---|---|---|---|
| `meter/test_wall_clock.py` | a sudden load, and pulled meters | `test_signal.py` | 198 to 11 | A cap of 500 kW, with both loads the same part of it. **No Modbus or MQTT**: `deployment/test_guide.py` and `meter/test_cluster.py` still have real devices, but don't time the answer |
| `deployment/test_signal.py` | a withheld signal | the same | 68 to 3 | |
| | a lone owner that wakes | | 66 to 2 | It is alone since the other workers are dead |
| | a paused owner that wakes deposed | | 45 to 5 | Its signals to any farm count |
| | an owner cut off from the store | | 43 to 2 | Only its etcd is paused, and not its API and signer |
| | a farm's status | | 39 to 3 | The program is asked directly, twice, in one round |
| `deployment/test_real_draw.py` | every replica shows the draw | `test_operators_view.py` | 97 to 9 | A cap of 500 kW. A viewer's read must succeed |
| `deployment/test_constraints.py` | a branch and an export cap | the same | 109 to 6 | Farms sample every 3 s, and not 1. The unknown branch's error is read from the API |

That is 665 s down to 41. The real `status`, `rounds` and `why` run against the simulated API.
The checker now judges an epoch by the roster at its last sum. It went by the run's last roster, and so blamed sums of draws on meters that were added later.

`deployment/test_farm_health.py` stays. Its port failed where `farm status --sent` was read a few simulated seconds after a health report, and did not list it.
A batch that had yet to be written is the likely cause, but that was not confirmed. The tests of `tests/cluster` stay, since they test `lowmere simulate` and `verify` too.

## [Judged weaker](../fixes/tests/an-independent-check-of-changed-tests.md#weaker)

| test | now |
|---|---|
| `limits/test_over_listing.py` | A farm whose excess had rounds refused got the next one published by missing the sum. **That was the product's fault, and is fixed**: only the part of an excess that is new since its farm was last in a sum is left out. The old assertion is back for that farm. For one that was never in a sum it can't be, as P7 forbids that refusal |
| `verify/test_planted_bugs.py`, three runs | They must exit with 0 again. They had stalled because signers rightly refused to sign, so that guard is now planted out with them. Waiting out the stalls took over 170 s |
| `deployment/test_guide.py`, the order of steps | **Not restored.** [A late battery](../decisions/a-battery-that-starts-late.md) needs more than the test's two minutes to catch up |

An independent check found that the sudden load had lost Modbus and MQTT, and that no test of branches and export was left on the real programs. Both originals are back.
