# Tests replaced with the fixes to keys, clocks and shares

| test | what became of it |
|---|---|
| `test_a_client_that_trusts_only_the_co_ops_authority_keeps_its_token` (expected to fail) | No server can stop a program from sending a token as it is. `tests/hostile/test_bound_tokens.py` tries what each of our own clients sends at another replica |
| `test_with_an_older_operator_toml_a_forged_list_wins_no_token` | Unverified lists are no longer read. `test_a_command_that_knows_only_a_thiefs_address...` has no `cluster_key` either, and no honest replica |
| `test_a_command_that_never_heard...`, `test_a_thief_at_two_addresses...` | The thief is now sent a bound token. They assert that it is not believed, and is sent no change |
