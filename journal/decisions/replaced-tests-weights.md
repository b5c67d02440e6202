# Tests that changed when weights came to follow a step's gain

Date: 2027-01-08. Area: tests. Test: `tests/learning/test_rules.py`.

| test | change | why |
|---|---|---|
| `learning/test_rules.py`: reward raises a weight, and violation lowers it | runs on `default-mean` in place of `default`. A new test gives the default's exact weights | the default no longer weighs by levels |
| the same file: `learned`, under two tests of liars, and the test of order | build whole updates, in which liars also claim the top change. The assertions are the same | gains are applied outside `weights` |
| `protocol/test_local.py`: a gap is never zero load | looks at the sum's first three sections | the fourth is planned charging, which may be zero |
| `limits/test_check.py`: the sum's length | 364 | 96 values of plans |
| `verify/test_operated.py`: a planted wrong merge | planted at the line's new text | the line was rewritten |
| `schedules/workload.py` | its updates carry changes in reward and violation, of both signs | without them every weight would be zero, and no merge would be tested |
| `secagg/rebuild.py`, `eavesdrop.py` and `test_attacks.py` | the attacks also get the changes and the summed plans. The bounds are the same | more now leaves a farm |
| `protocol/test_boot.py` | also expects no curtailed power | a dispatch has that field now |
| `upgrade/test_restored_coop.py` | the version that went back must have all of the old parameters, and `pace` equal to `stored_value` | the API gives the last parameter under both names |

In `learned`, honest farms used to have half the liars' weight, which was the least that the rule gave. Now their weights follow their gains, from nearly zero up to the liars'.
