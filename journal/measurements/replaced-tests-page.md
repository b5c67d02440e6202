# Tests changed with the operator's page, and beside it

Date: 2027-01-08. Area: tests. Test: `tests/deployment/test_guide.py`.

| test | change | why |
|---|---|---|
| `page/conftest.py` | A page may ask only replicas whose page it has shown, and others for `/readyz` on loopback. It had to ask exactly one address | The page now moves to another replica |
| `test_the_page_says_when_its_replica_is_silent_or_has_no_quorum` | All replicas are paused, where one was | With one paused the page now moves, which a new test checks, with the same banner |
| `hostile/api.py` | The API's notes are off | These tests pause the n-th transaction, and one of the notes' could be it |
| `deployment/test_guide.py`, through `examples/trial.py` | Milking is six hours from the test's start, and not at 06:00 and 18:00. The limits are unchanged | It demands 40 kW of each battery. Run at 18:00, the feeder has room for 39.8, and that is what they took |
| `test_tokens_that_were_stored_are_kept_when_a_later_feeder_fails` | A batch is one feeder | Two small feeders are now one change, which left no later one to fail |
| `verify`'s check of increments | It leaves out a replaced owner's increments from over 3 simulated seconds after its successor's first signal. A first version left out the whole overlap, and an independent check found that weaker | In one run of `cut-off owner`, 1 real second of the old lease spanned 20 simulated ones, and both owners shared out the same room. On one clock the overlap is at most 3 s, which a new owner allows for |

An independent check found these weaker too, and in no list: `schedules/checker.py` exempts a rejected `MaskedShare` from the rule on repeats; `schedules/whole` draws no
empty disks for farms, ignores the trouble `history`, and had one scenario's heartbeat quickened after it failed; and `test_stolen_replica` compares only part of the bids.
