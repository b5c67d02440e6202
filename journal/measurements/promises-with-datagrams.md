# The promises, checked with datagrams and several workers

Date: 2027-01-10. Area: live sum. Test: `tests/secagg/test_changing_epochs.py`, `test_tick_groups.py`, `tests/store/test_announced_votes.py`.

Someone who wrote none of it checked the groups of ticks, the announced votes and the shedding. The machine had a load of 50 to 130, and each pair of runs below shared four cores.

## The check of promises

Each run had three replicas of two workers, and one feeder with running farms. The checker can't judge more feeders. No run had a whole quarter-hour, so no quarter-hour's mean was judged, and not every kind of fault came.

| run | farms | faults | rounds | calls | broken |
|---|---|---|---|---|---|
| `--seed 1`, the live sum | 12 | 42 | 162 | 10,587 | USR-4: one tick had no sum |
| `--seed 2 --layout branches` | 20 | 45 | 144 | 9,843 | USR-4: grants lapsed for 3 s |
| `--seed 3`, after the fixes | 12 | 25 | 83 | 10,208 | none |
| `--seed 4 --layout meters --ending recover`, after the fixes | 12 | 19 | 64 | 6,328 | none, once the rule below was mended |

The later runs had other faults, so only the tests show that the fixes work.

- **Deals in two ticks in a row.** A report has room for two epochs, and a farm prefers those of its last timing. That still named the epoch that had just ended, so the one in use was left out. The owner now sends a timing when it changes epoch.
- **Two keepers of a group failed.** The early tick came before the new epoch could be asked, so it went to the failed keepers. The gap was 28 s, and 30.6 s in the test. That tick now waits for the new epoch.
- **The rule for P8 was out of date.** It allowed no charging beyond an award, which P8 and SIG-1 now allow within 20 s of two meters' reading. It now follows them, and the connection bounds such charging.

## The authors' doubts

| doubt | found |
|---|---|
| An owner dies as it shortens a tick | [Two owners could sum that tick](../decisions/relays-reserve-each-tick.md) (P5). Fixed |
| Power fails between a vote's announcement and its storing | No second outcome was signed in 100 seeded runs on the model of the store. Those before the upgrade mixed in the last release's signer |
| A first relay fails | On a lone replica of two workers, with two feeders of nine farms, it was killed twice and hung once. No grant lapsed |
| A shed feeder | With no meter it shows as `not_measured` within 11 s, and its grants lapse. With two meters it is still signalled |
| A rolling upgrade from 7c100eed | Three replicas and then two of 12 farms: every round published, and no grant lapsed |

## Harsh seeds of whole nodes

Seeds 200 to 309 ran before the fixes, and 400 to 439 after them. Four of the 150 failed.

| seed | why |
|---|---|
| 215 | A farm passed its connection by 0.01 kW, after its meter had been late. It is now a known issue, with a test in which it is 2 kW |
| 268 | A true fault of a frozen figure was shown for its 900 s, since the full battery made no step that could clear it. The checker waits less. With a longer wait the seed passes; nothing was changed |
| 413 | A battery that had stalled was still shown as faulty 12 minutes later, with or without the fixes. The cause was not traced; it is a known issue |
| 424 | The tap missed a signal that waited for its farm to find another relay, so the checker took it for forged. The tap is mended |

## Changed tests, read again

| test | verdict |
|---|---|
| `test_every_replica_shows_the_draw_and_a_meters_fault_outlives_the_owner` | Stricter: it needs both alarms |
| `test_an_error_over_one_farms_message_costs_only_that_farm_its_connection` | It had lost the ping that only tells the time. It now has both |
| `test_waiting_for_votes.py`, `test_draw_shown.py`, and the planted bugs' markers | As strict: only names changed |
| `test_slow_links.py` | Stricter: an expected failure now passes |
| `test_feeders_deadlines_follow_each_other_by_size_within_a_sixth_of_a_round` | It pins the new rule as exactly as the old. That rule is looser by design: its last deadline is 120 s late, where it was 20 |
