# Tests replaced with the fixes to keys, clocks and shares

Date: 2027-01-08. Area: tests. Test: `tests/hostile/test_bound_tokens.py`.

| test | what became of it |
|---|---|
| `test_a_client_that_trusts_only_the_co_ops_authority_keeps_its_token` (expected to fail) | No server can stop a program from sending a token as it is. `tests/hostile/test_bound_tokens.py` tries what each of our own clients sends at another replica |
| `test_with_an_older_operator_toml_a_forged_list_wins_no_token` | Unverified lists are no longer read. `test_a_command_that_knows_only_a_thiefs_address...` has no `cluster_key` either, and no honest replica |
| `test_a_command_that_never_heard...`, `test_a_thief_at_two_addresses...` | The thief is now sent a bound token. They assert that it is not believed, and is sent no change |
| `test_a_good_token_works_after_an_outage_and_so_does_its_certificate` | It was the same history as the expired token's, with the opposite answer. The join must now wait, and work once farms or the operator vouch for the clock |
| `test_a_co_op_with_no_farm_at_all_goes_on_by_itself` (expected to fail) | The hold is right. It now tests the hold, and that `confirm-clock` ends it |
| `test_a_confirmation_keeps_only_a_farms_latest_keys`, `test_keys_that_are_put_back_before...` (expected to fail), `test_keys_that_a_farm_had_rotated_are_shut_out_if_a_thief_puts_them_back` | The replicas' files are gone. The same stored keys are in `tests/enrolment/test_earlier_claims.py`, and must stop working when the farm connects; `test_rotation.py` has a fork on real replicas |
| `test_nor_when_their_machines_have_rebooted` (expected to fail) | It was the history of `test_and_after_one_in_which_the_farms_were_switched_off`, with the opposite answer. `test_wrong_clock.py` now publishes such a version, and requires rounds to go on after `skip-rounds` |
| `test_a_share_that_was_withheld_after_a_restore...` | Its `Hello` now states the two fields that a real farm does |
| `test_so_does_one_whose_disk_shows_that_only_by_its_outcome`, `test_a_farm_of_an_earlier_release_is_believed...` | They were of farms that run 0.3.0, which are now refused |
| `test_a_disk_with_an_outcome_but_no_listing...` | Such a disk still opens and keeps its outcome. Its share now comes from the owner, as for any disk with no listing |

## Twelve tests that had been weakened by 0.4.1

| test | now |
|---|---|
| `store/test_member.py` | **Put back:** the supervisor must answer in 2 s |
| `test_operated.py` | **Put back:** two of its runs that `verify` judges use the default rule. Those that plant a wrong merge need a rule whose parameters always move |
| `test_the_lowest_price_that_passes...` | **Back, with the new check:** the summed draw alone must fill 99.9% of the cap |
| `test_one_liar.py` | **Back, with the new check:** one connection, not 1.16 |
| `test_farms_that_still_hear...` | Not weaker: 97% is still asked for, by a test that is expected to fail, since absent farms count at their bounds |
| `test_a_restart_in_a_stall...`, `test_the_last_hours_rise...`, `test_an_error_that_other_load...` | Their mechanisms are gone: the count of unseen discharge, the last hour in the sum, and the hourly comparison with the meters |
| `verify` | The design event is gone. Its 45 s are the controller's own taper, which it must allow |
| `test_a_farm_that_only_restarts...`, `test_a_revoked_replica_costs...` | Not put back. A farm that restarts before it hears of a loss has the bytes of an old disk, for which another test asks the opposite (ENR-1) |
| `test_a_new_coop_raises_nothing...`, `test_stolen_replica.py` | Not put back. A round of 3 s that is late rightly causes a fallback (P4). The second still requires the victim's limits to equal an untouched farm's |
| `test_all_farms_rotate...` | Not put back. A command whose replica is killed can't know whether its change was stored. Every farm must still rotate |
| `store/cluster.py` | Not put back. A read may fail in an election, and each confirmed write must still be found |
