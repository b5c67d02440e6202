# Tests replaced with the fixes to keys, clocks and shares

| test | what became of it |
|---|---|
| `test_a_client_that_trusts_only_the_co_ops_authority_keeps_its_token` (expected to fail) | No server can stop a program from sending a token as it is. `tests/hostile/test_bound_tokens.py` tries what each of our own clients sends at another replica |
| `test_with_an_older_operator_toml_a_forged_list_wins_no_token` | Unverified lists are no longer read. `test_a_command_that_knows_only_a_thiefs_address...` has no `cluster_key` either, and no honest replica |
| `test_a_command_that_never_heard...`, `test_a_thief_at_two_addresses...` | The thief is now sent a bound token. They assert that it is not believed, and is sent no change |
| `test_a_good_token_works_after_an_outage_and_so_does_its_certificate` | It was the same history as the expired token's, with the opposite answer. The join must now wait, and work once farms or the operator vouch for the clock |
| `test_a_co_op_with_no_farm_at_all_goes_on_by_itself` (expected to fail) | The hold is right. It now tests the hold, and that `confirm-clock` ends it |
| `test_a_confirmation_keeps_only_a_farms_latest_keys`, `test_keys_that_are_put_back_before...` (expected to fail), `test_keys_that_a_farm_had_rotated_are_shut_out_if_a_thief_puts_them_back` | The replicas' files are gone. The same stored keys are in `tests/enrolment/test_earlier_claims.py`, and must stop working when the farm connects; `test_rotation.py` has a fork on real replicas |
