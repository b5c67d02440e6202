# Tests replaced with the level

Date: 2027-01-08. Area: tests.

The old tests drove the owner with a plant of their own, in which charging was the level times a span. `tests/live_loop/feeder_model.py` replaces those plants with the real control step and live sum.

| was | now | differences |
|---|---|---|
| `test_bad_meters`, `test_hidden_failures` | `test_bad_meters` | The same faults, moments and loads. A "lone" meter is one of two enrolled; one enrolled meter is in `test_farms_sum`. Two tests of single seconds have meters with 0.1% of noise, not 1%, since the loop no longer filters it; the tests of means keep 1%. No signal withdraws: it lapses |
| `test_changes`, `test_unchecked_load`, `test_level_meets_more_room`, `test_what_an_owner_inherits` | `test_changes` | Loads are scaled from a cap of 900 kW to 1,000. A slow clock may fill the last 5 s of an ended interval |
| `test_lost_at_rest` | `test_changes`: batteries that start as the signal is lost | The same loads. They may no longer take "the part that fits" after a lapse: they take nothing for two hours |
| `test_farms_that_return` | the same file | It asserts the draw, and no longer that room is kept. Batteries that stopped unseen (open before) pass. The alarm for a meter that comes and goes is gone with its mechanism |
| `test_random_changes` | `test_random_faults` | More kinds of fault, on meters and the live sum; 20 seeds for each of eight cases |
| `test_reconciliation`, `test_last_hour` | `test_gain_check` | Meters that read low together, steady, as demand jumps and beside other load (all open before) pass. Nothing learns other load any more |
| `test_slow_start` | `test_real_farms_that_stop` | The same five stops and limits. The tests of the ramp are gone |
| `test_step`, and the holds in `control/test_steering` | `test_grant` | A lapse now gives nothing back |
| `test_regulator_mechanisms` | gone | They switched off parts of the old regulator |
| `test_slow_batteries` | the same file | A battery that does nothing is reported once there is headroom. Batteries that have yet to answer don't count. A sudden load under 50 s batteries stays open; at 30 s and 50 s it is answered within the delay and 15 s, and the mean holds. A late device is a driver's test |
| `test_studies` | the same file | A lone meter's failure must leave the live sum steering. Meters that all read low must be told in their first hour; the signal goes on. Meters two minutes late need not leave any charging, since that feeder's fallback allowance is 0. **Both meters 4% low passed, and is now open** |
| `farm/test_signal`: the holds and `withheld.json` | a signal lost before an outcome; a restart on any disk | After a restart the owner's signals go on. With none, the farm climbs to its allowance, which the old hold forbade until a later round |
| `protocol/test_signal` | `test_signal` | The replays are the same, with a cut for a withdrawal. A cut acts only once it is dated, which takes one ping. There is no short form |
| `farm/test_link` | the same file | Signals come every 10 s, so a silent owner is left after 13 s, not 8 |
| `farm/test_loop`, `test_round_start` | the same files | There is one allowance, which no longer falls as demand rises; that test is gone. The plan goes by the room for sale |
| `farm/test_records`: a damaged battery power | a damaged demand in the same row | Nothing reads the battery's power back |
| `coordinator/test_signal_sender`, `test_between_rounds` | the same files | Every 10 s, not 5. A farm that joins gets the next signal, not the last. Increments must fit the headroom whichever farms are connected |
| `control/test_site_limits`: the worst case bounds the draw | charging keeps to the allowance and the connection | The sum no longer holds a farm's draw under a candidate |

Two gateways that both hide their delay stay open. With `response_s` set to it they pass, and the means hold either way.
