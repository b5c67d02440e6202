# An independent check of changed tests

Date: 2027-01-08. Area: tests. Test: `tests/limits/test_over_listing.py`.

A test's limits, timing, workload or seed may not be changed to make it pass, and a replaced test must be as strict.
I wrote none of these changes. I read every change from a6500b63 to ab6a44ea in an existing test or helper, `lab/checker`, the promises and the build.
Most verdicts are by reading. I did not run the whole suite.

## Weaker

| test | change | now |
|---|---|---|
| `limits/test_over_listing.py`, an absent farm's excess over the cap | It had to refuse the round, and must now publish it | **Open: the system fails the old assertion**, [by design](../../decisions/one-farms-word.md). A farm whose excess has rounds refused gets the next one published by missing the sum. Every slot stays closed |
| `learning/test_training.py`, greedy farms | 45 rounds, since it failed at 15 | The default must hold at both again, and does. **Open:** equal weights, the control, reach 0.075 by round 15 where 0.2 was asked |
| `control/test_demand_curve.py`, a thin margin; itself new since a6500b63 | 86% of each ceiling, from 90%, when bids came to give up 9% and not 5% | **Open: the system fails the old assertion**, with 86.5%. [Its author says so](../../decisions/replaced-tests-the-price.md) |
| `deployment/test_guide.py`, the restore | Any tail of the earlier prices would do | Restored: all of them, less one whole day if midnight has passed |
| the same test | It is skipped without root, for Home Assistant's sake | Left. As root it runs |
| `verify/test_planted_bugs.py` | Three more runs stop once their bug shows, so need not exit with 0 | Left. Each bug must still be caught by the same rules |

## Gone with their mechanism, with their loads and faults kept

| test | what is there now |
|---|---|
| `learning/test_price.py`: room that is free of the price, and the dither | The same two exact figures; and the same 40 to 60% split, of real plans |
| `live_loop/test_signal.py`: the receiver's end of commands | `protocol/test_replica_list.py` asserts the same 29 s on the command itself |
| `secagg/test_cheating_replicas.py`: the figures for six equal noises | The older and stricter bound, against one more estimate |

## As strict, or stricter

- `cluster/test_live_loop.py`, which had failed by chance. Its noise is now seeded and its windows are longer, which alone would break the rule. But it keeps every tolerance, and adds equality to 1e-6.
  Its study gets readings in a cluster's order, so it no longer shows how far an unpatched study is from a run.
- Schedules run seeds 0 to 1,199, where they ran 100 and as many more as fitted in 50 s.
- Seeding a test's own randomness changes no bound. It explores less from run to run, so try `--draw N` now and then.
- All of [the restored tests](../../measurements/replaced-tests-restored.md), the checker's rule for increments, and three tests that lost `still_open`. The one new expected failure is a new variant of a stated limit.
- The guide's 40 kW is now 44 at a quiet hour, and the 35 at milking is an addition. Scripted `farm check` must do more.
- The planted push before a commit now yields, so that its message leaves. The same rule must catch it.
- The rest follow a rename, a moved page, the vote's new weights or the sum's two new values. No privacy attack reads those two values yet.
- No test file was deleted. No promise was reworded: the tables lost their sources, and gained SIG-9 and MON-9.

## Failures by chance or by the hour

| test | cause | mended by |
|---|---|---|
| `deployment/test_constraints.py` | It asked about the latest round after its farms had left. A round ends every 20 s, and I saw that one with no farms names no binding branch | asking about the last round that had them all |
| `deployment/test_guide.py` | It loaded the last of two days' prices before and after the backup. With midnight in between those were different times, which a restore doesn't undo | using the market's last price |
| `deployment/test_guide_under_systemd.py` | It is skipped without `ssh`, which nothing asked for | installing it with the other tools |

I tried that last price on three real replicas, with their clocks put past midnight after the backup, and the restore gave just the expected prices.

Two risks are left. I never saw the whole guide's test pass. On my one core its three replicas were still compiling when their 120 s ran out, and I left that limit alone.
In somebody else's run `uses_the_room` never held after the jump of four hours, and the cause was not yet known.

And cluster tests now get 1.6 cores each, where they had 4, and the exact comparison above can't survive one lapsed lease of 3 s.

## The build

I ran `.ci/run` with stand-ins for its programs. It calls both of ruff's checks, mypy, the import rules, and pytest once with and once without `cluster`. It fails if any one does.
5,199 tests are collected, none twice. The automatic `slow` marker matters only to `make test`.

## The checks of promises and savings

The project's `benchmarks/promises` has a rule for each promise that the outside check judges, with the same times, and sees more: receipts, commands and true flows. It was looser in four ways:

- Updates on any base could explain a round's count. This is mended, with a test.
- It bounds an unmasked message to 400 bytes, but not its lists to ten values.
- It takes a live draw's age from `status`, and not from when the reading was posted.
- After a restore it expects later caps to stay, as the product now intends. The outside check expects only the backup's.

It now judges the parts of `status` one by one, as the outside check always has.

The outside check's copy for relays has that last difference too. It exempts two masked messages from the 400 bytes, and bounds them separately. All else in it is added.

The quick scorer that was used for tuning is not exactly the scorer of the results page. It keeps the tolls of the first run on each fleet, ignores branches and further feeders in the optimum,
prints no export breaches, and scores a run with faults. On the one run that I compared, 30 sites with meters, both gave 0.8960. Two of its cached fleets were the same as fresh ones.
