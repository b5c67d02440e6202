# Tests changed with the meters' pooled probes

Date: 2027-01-08. Area: tests. Test: `tests/cluster/test_live_loop.py`.

| test | change | as strict? |
|---|---|---|
| `test_gain_check.py`, meters that begin to read low | At 15% low on 20 farms it expected no awards. It now expects them, with the reading corrected, since one farm could fake 11% | For the alarm and the cap, yes. The cap is now held with the feeder full |
| `test_changes.py`, a cap that is cut late | The feeder must be full 35 s after the cap returns, and not at 60 s, when its meters get their first probe | Yes: sooner, and the cap is judged for the same 60 s |
| `test_sound_meters.py` | It tells the check that its model's batteries answer in 20 s, as they do. It had said 10, which the old check hardly used | Yes: the limits are the same |
| `cluster/test_live_loop.py` | Its stand-in for the probes knows the feeder by its batteries, and not by its cap | Yes |
