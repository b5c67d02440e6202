# A simulation counted a takeover's time twice

Date: 2027-01-09. Area: cap-check. Test: `tests/cluster/test_farm_host.py`.

**How it showed.** In CI, about once in twenty runs. After a paused owner, `test_a_run_follows_its_study_through_a_killed_and_a_paused_owner` charged 2.13% less than its study, against a limit of 2%.

**Cause.** A farm leaves a paused relay after about 12 real seconds. The takeover took 30 simulated seconds, but under two real ones. Only then did time wait for the farms, by 10 real seconds a step. They needed 10.0 to 10.7 s more, so they came one or two steps late, by chance: 50 s or more after the pause, where a deployed farm needs 12 s. Each such step cut all charging.

**Fix.** Farms that look for a new owner also get the simulated time that passed with no owner, up to 30 s. The test's limits and faults are as before, but its farms are absent for one step only.

**Test.** `tests/cluster/test_farm_host.py`.

**Measured.** The loss was 0.5 to 0.8% in four runs before, and 0.1 to 0.6% in six runs after. So few runs can't show that a failure of one in twenty has gone.
