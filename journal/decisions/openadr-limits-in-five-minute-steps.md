# OpenADR 3 sets a tree of limits, in steps of 5 minutes

Date: 2027-01-10. Area: inputs. Test: `tests/openadr/test_tree_of_limits.py`, `tests/timed_caps/test_steps.py`, `tests/deployment/test_tree.py`.

**The problem.** An event could cap only a whole feeder's import, in whole quarter-hours. Network operators send envelopes for both directions and for single sites, with a default for when those run out. A day of 5-minute limits was 288 stored caps, each poll parsed every event twice, and each feeder's change was a transaction of its own.

**Steps.**

| option | why not, or why |
|---|---|
| Make the interval 5 minutes | Not built. Every sum, plan and stored format goes by 96 slots |
| Widen each step to its quarter-hour, as before | Safe, but two steps in three can lose their room |
| **A cap keeps its quarter-hours, and new fields only narrow it** | Chosen. Code that overlooks them, as 0.6.0 does, is too strict and never too loose. The live loop and a farm's own limits follow each step. Rounds, shares and plans go by a quarter-hour's lowest |

A site's limit used to bind the quarter-hour's mean, as a share does. After a step down, the battery would then have given back what it drew under the higher step. So the mean is now held to the mean of the steps, and each sample to its own step.

**Priorities and defaults** are settled by the poller, and stored as plain caps. The other option was a rank on each stored cap. Every reader would then have needed the rule, and one that overlooked it would have ignored a higher limit. A default is stored for the times that nothing else covers, so it takes over while the server is away. `*_CAPACITY_SUBSCRIPTION` is read as that default. The reading comes from other clients' public notes, and no real server was tried.

**No order to the shares.** An event used to send its whole feeder to its shares until the next round, whenever it lowered a cap. With limits that change every 5 minutes that is always. Farms have since learnt to [go to their shares by themselves](../fixes/cap-check/a-scheduled-cap-that-was-never-checked.md), for just the time that a cap is under what was checked, so the order is gone. A cap that is revised down still costs the awards of its quarter-hours. Keeping those under a fresh signal would change ORD-4, and was not built. What it costs was not measured.

**Many feeders.** A run of short limits is one cap with a figure for each step. An event is parsed only when its bytes change. Up to 100 feeders share a transaction and an entry in the audit log, but only if over 20 have changed. The poller renews its turn between those, or another replica would take over and fence it. These were not measured apart.

`benchmarks/feeders --replicas 1 --workers 1 --parts openadr` replaces every feeder's day of 288 limits at once, twice. The whole cluster and the server had two cores of a busy machine, and no farm was connected.

| 1,000 feeders | 30,000 farms | 100,000 farms, 9,000 branches |
|---|---|---|
| Until the last feeder's caps were stored, with up to 10 s before the poll | 12.7 and 14.3 s | 14.9 and 14.4 s |
| The API's cores, while polls find no change | 0.04 | 0.04 |

**Replaced tests.**

| was | is |
|---|---|
| Three tests of `first_lowered`, which timed that order | Gone with it. `tests/protocol/test_heard_caps.py` holds the farms' own rule, and the cluster test of 2.0b still sees the scaled shares |
| Times were widened to quarter-hours: in a schedule, in the page's dialog, and for a start of "now" | The same cases, widened to 5 minutes |
| Two equal 5-minute limits that had run out stayed stored as one cap | They stay as two |
| `EXPORT_CAPACITY_LIMIT` stood for a signal that is not understood | `DISPATCH_SETPOINT` does |
