# An independent check of operating, enrolment and restores

Date: 2027-01-04. Area: store.

It was written apart from the code that it checks. `benchmarks/operations` makes a co-op with `lowmere init`, joins every
farm by token, and runs real controllers on the wall clock. Nine operators work at once, each call going to a replica chosen
blindly. Replicas are killed, paused, wiped, given an old disk, replaced at a new address, and all killed together; farms
are rebooted and cut off. Then every disk is lost, a backup taken under load is restored, the cluster grows to five, and
it all runs again. Every call and what farms sent and heard is recorded, and only that record is judged.

## The promises

| where | promise | claims |
|---|---|---|
| P1 | a version survives, and is one policy | `one_policy_a_version`, `versions_survive` |
| P2 | an update counts once, in its own round | `receipts_are_single`, `updates_count_once` |
| P3 | published only under the cap | `published_sums_fit`, by the cluster's own figures |
| P4 | never an older version; fallback after two rounds | `farms_never_go_back`, `silent_farms_fall_back` |
| P6 | faults cost only time; nothing confirmed is lost | `reads_are_current`, `replicas_heal`, `farms_go_on`, `calls_are_answered` |
| operating | pause, to-share, go-back | `pauses_hold`, `to_share_holds`, `going_back_works` |
| | caps and prices hold from the next round; a tariff loads whole | `rounds_use_the_terms`, `rounds_are_checked_against_the_cap`, `tariffs_are_whole` |
| | each change is recorded with who made it; a refused one changes nothing | `changes_are_recorded`, `records_are_true`, `reads_are_current` |
| | a removed token is worthless; a viewer's only reads | `logins_hold` |
| enrolment | a token works once; a new one or a revocation ends it | `tokens_work_once`, `dead_tokens_fail` |
| | revoked, removed and replaced keys are shut out, promptly | `shut_out_farms_take_no_part`, `shut_out_farms_are_dropped` |
| | shares never exceed the cap; a farm has one feeder | `listed_shares_fit`, `used_shares_fit`, `used_shares_fit_after_loss`, `a_farm_has_one_feeder` |
| backups | a live restore turns back only prices and caps | `live_restores_are_partial`, `reads_are_current` |
| | after a total loss all is as in the backup, no number is reused, and farms go on | `the_backup_comes_back`, `restores_skip_numbers`, `one_policy_a_version`, `farms_go_on` |
| replicas | added and replaced while rounds run; farms learn the addresses | `replicas_heal`, `farms_go_on`, `changes_are_recorded` |

Promised too, but **not checked here**: P5; token and certificate expiry, and renewals; the 25 hours of a held share;
upgrades and formats; `lowmere recover`; damaged backups and `--force`; most exit codes; go-back's allowance; a sudden cap
sending farms to their shares; a changed battery. There are no partitions between replicas, and no batteries are driven.
A call left in doubt is taken to be stored within 15 s or never. "A second or so" and "a few seconds" are held to 5 s.
`tests/operations_check` shows each of the 31 claims failing on a doctored record.

## Runs

All on one shared machine. The first two came before the orders after a restore, and the cut at the loss, were added.

| commit | seed | farms | round | calls | faults | failed |
|---|---|---|---|---|---|---|
| d50fa7f | 0 | 100 | 3 s | 6,330 | 18 | finding 1 |
| d50fa7f | 1 | 900 | 5 s | 6,243 | 15 | finding 5 |
| 81c0c60 | 2 | 20 | 15 s | 920 | 5 | findings 2 and 4; the wrong claim |
| 81c0c60 | 3 | 100 | 3 s | 6,038 | 17 | finding 2; the wrong claim |
| 8c8385d | 4 | 100 | 3 s | 6,521 | 18 | finding 2 |
| 8c8385d | 5 | 900 | 5 s | 5,779 | 16 | findings 2 and 5 (0.037 kW over) |
| 4655422, fixed | 0 | 100 | 3 s | 5,994 | 18 | none |
| 4655422 | 3 | 100 | 3 s | 6,180 | 18 | none |
| 4655422 | 2 | 20 | 15 s | 718 | 4 | none; stopped for time, after the orders that follow the restore |

900 farms have not been run since the fixes. Seed 2 is run with `--farms 20 --round-s 15 --processes 1 --rounds 2`, and 900 farms with `--round-s 5 --processes 5 --rounds 20`.

## Findings

1. After a total loss and a restore, farms went by shares of 5,019 kW under a cap of 5,013. The restore raised one
   share before another farm had heard that its own was lower. Fixed in f239e20. It showed in one run of six, so two clean runs are weak evidence.
2. A go-back given between such a restore and the next round was confirmed, and then dropped. Fixed in 15c378c.
3. The deployment guide said to keep no copy of a replica's folder, a restore needed one, and `replicas replace` can't
   write one while no replica answers. Found by hand. The guide now says to keep a copy.
4. `to-share` in that same gap was confirmed, but connected farms ignored it until the next outcome: 20 s with rounds
   of 15 s. Only long rounds show it, since otherwise farms are in fallback already. Fixed in 15c378c.
5. Shares of 45,012.019 kW were accepted under a cap of 45,012. The allowance of a millionth is now documented. The check
   still allows only 0.01 kW, so at 900 farms it can fail on this.

**A wrong claim.** When the cap is lowered below a temporary one, `Open` still carries the higher figure, and the first
form of `rounds_use_the_terms` failed on that. But the round was checked against the lower, which is the promise. That claim
now takes the lower of the two, and `rounds_are_checked_against_the_cap` was added to hold the check itself to it.
