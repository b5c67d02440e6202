# Tests replaced when farms got their own tariffs

Date: 2027-01-08. Area: tests. Test: `tests/fleet/test_review.py`.

Both tested the refusal of what [is now built](tariffs.md).

| test | was | is |
|---|---|---|
| `fleet/test_review.py`: `test_several_tariffs_are_said_to_be_unsupported` | a file with two tariffs is refused | `test_a_site_must_name_one_of_several_tariffs`: the same folder is refused, since its sites name neither |
| `deployment/test_tariff.py`: `test_one_members_tariff_does_not_replace_everyones_unasked` | a file with a `tariff_id` is refused | its prices are sent under that id only |

`verify` required one `Open` for all farms. With mixed tariffs it now compares all but the prices, and a new invariant compares each farm's prices with its own tariff.
