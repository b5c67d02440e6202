# An independent check of relays and branches

Date: 2027-01-08. Area: store. Test: `tests/farm/test_backup.py`.

By someone who wrote none of the code, on three cores that other work shared. Each run was made once. No run under faults is of a commit later than 4b9a23c2.

## The promise check

Twelve farms and the replicas ran as processes, each in its own network, with rounds of 6 s. Every call of operators and meters, and each farm's status and sent messages, were recorded and judged.

| seed | commit | replicas | meters | rounds (published) | faults | flagged |
|---|---|---|---|---|---|---|
| 101 | aae9d433 | 3 | 0 | 90 (59) | 27, with a restore | USR-4, three reads at one moment |
| 102 | db618cd5 | 5 | 2 | 81 (61) | 24 | nothing |
| 103 | f563a8c7 | 5 | 0 | 87 (52) | 19 | nothing |
| 104 | 4b9a23c2 | 3 | 2 | 73 (51) | 29 | ORD-5, one status |

- **USR-4.** A `resume` raced a round's write, so the owner loaded its feeder again. `status` showed no draw for 2 s. That path is older than relays.
- **ORD-5.** A restarted farm showed its old tariff in the instant of its first outcome, and the new one 1 s later. The rule is tighter than "within seconds".

The check is as strict as [the last](an-independent-check-of-the-closed-loop.md): no rule was removed. Relays are now killed, paused, and cut off from farms or workers.
A restore must bring back a cancelled cap, a stock of pads must have a fixed size, and REP-8 is judged.
My first rule on size was wrong, and flagged seeds 102 and 103: the seeds' length follows the number of keepers. The same records were judged again, with the masked part fixed.

| | promises |
|---|---|
| held | P1 to P8; USR-1 to 3; RND-3 to 10; OPS-1 to 8; ORD-1 to 4, 6; ENR-1 to 4, 6; REP-1, 2, 4, 5, 8; BAK-2 to 4; FRM-1, 2, 5, 6; SIG-1, 4, 5; MON-1, 2, 4; SEC-1, 2. In simulations and studies, RND-12 and SIG-3 |
| flagged, for time only | USR-4, ORD-5 |
| broken, as below | SIG-6, SIG-7, MON-6 |
| not exercised | RND-1, 2, 13, and RND-11's times; OPS-9; ENR-5; REP-3, 6, 7, 9; BAK-1, 5, 6; FRM-3, 4, 7; SIG-2, 8; MON-3, 5, 7, 8; SEC-3; every LRN, TAR and DEV |

## Finds

| promise | how to see it | cause | now |
|---|---|---|---|
| SIG-7 | Cut off 80% of 24 farms from round 1: export reaches 130% of its cap | A farm with no outcome took that for no cap | Fixed; no breach at f563a8c7 |
| SIG-6 | On a branch, eight farms pump on eight others' sun, under an export cap. No fault; 29 breaches, up to 158% | Curtailment ignored the branch's import | Fixed; no breach at f563a8c7 |
| SIG-6 | The same, with five pumping farms cut off: 9 breaches, up to 146% | It seems that `sparing` limits their reserve to half the cap | **Open**, in the known issues |
| MON-6 | With two branches, `verify` calls P3 broken, by up to 665 kW | A branch's stored terms were for a higher allowance than it got | Fixed; two rounds verify at 5e1bf2a1 |

Smaller: a false warning that `branch_id` in `caps.csv` is ignored; `--not-installed` could leave a branch too small in silence; a removed branch's temporary cap stayed listed.

No cap was breached in these:

- Studies of 72 farms with a branch, an export cap, a shock and hostile farms (336 rounds); of tight branches with temporary caps (120); and of export under faulty meters (240). One farm's false peaks had all 48 of its rounds refused, with an alarm that named it.
- Real replicas with branches, export and nine faults (26 rounds); and with a quarter of the farms silent (8 rounds, which `verify` passed).

## Tests and promises changed since fd7fd0a1, to 5e1bf2a1

P3 and FRM-3 were each reworded to something weaker, and both have been put back. No promise's words now differ. But the limits admit a new exception to FRM-1: after a start, a farm with a backup and no reserve discharges nothing until it has charged.

Changed tests are as strict, except for these.

| weaker | how | listed? |
|---|---|---|
| `farm/test_backup.py` | A stall may last until the next charge | yes |
| `secagg/test_cheating_replicas.py` | The least noise falls from 0.33 to 0.27 | yes |
| `limits/test_reserve.py` | The guard may be larger | yes |
| `limits/test_subtraction.py` | The large farm passes through wider ranges, and not through a fix | yes |
| `live_loop/test_gain_check.py` | Meters that read 15% low no longer end awards | yes |
| `deployment/test_signal.py` | A farm need not be seen to hear the cut-off owner | yes |
| `learning/test_rules.py` | Honest farms are no longer held at the least weight | yes |
| `page/conftest.py`, `hostile/api.py` | More addresses may be asked; the API's notes are off | yes |
| `deployment/test_guide.py` | The workload moved after a failure. The demand was wrong at that hour, but milking time is now never met | yes |
| `schedules/checker.py` | A rejected `MaskedShare` is exempt from the rule on repeats | no |
| `schedules/whole/`, against its first version | Drawn farms get an old disk for an empty one; the trouble `history` is ignored; one scenario has quicker heartbeats | no |
| `enrolment/test_stolen_replica.py` | Only part of a victim's bids is compared | no |
