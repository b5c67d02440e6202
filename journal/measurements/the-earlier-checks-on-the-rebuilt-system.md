# The earlier checks, run on the rebuilt system

Date: 2027-01-10. Area: tests.

The link, the store's copy, the live loop and the tree of limits were rebuilt, so the independent checks of 0.6.0 were run again, by someone who wrote none of the code. They are from outside this repository. Each ran once unless it says otherwise, on eight cores that were overfull, at commits from aa4d2fa0 to ae05c95b. Their controls were not run.

## What they found

| fault | why the tests missed it | fix |
|---|---|---|
| `farm status` had no figures while a battery discharged or refilled its backup | They read the status without encoding it | [Its entry](../fixes/farm/no-status-while-discharging.md) |
| The API's `orders.shares_until_round` was empty under an unchecked cap, though farms kept to their shares | None read that field | It follows from `is_cap_unchecked`. A branch's cap still leaves it empty, which it did not in 0.6.0 |
| A replica with a full disk logged a traceback at each try to note the farms' keys | None filled the disk there | One plain line |

No release had the first two.

## A physical plant, in real time

The real programs steered simulated batteries through 46 scenarios: wrong and silent meters, lost replicas and farms, late and deaf batteries, and wrong clocks. All 46 passed, unchanged. Eight first runs were void, since their set-up took too long, and were run again. Five were run again at ae05c95b, and passed.

## Probes of earlier bugs

Of 129, 108 pass unchanged (six only after the fixes above), 13 pass with their set-up changed, and 8 report a fault. None was left out.

The changed set-ups are of two kinds. Some used private names that have moved. The rest met a deliberate change: a token must be bound to its replica, a lone replica's named copy must exist, `tariff unload` keeps the past, and `init` takes a million farms.

| still reports a fault | why |
|---|---|
| Four that did in 0.6.0 too | They show limits L4 and L6, and what the manual says of the first round after a restore |
| A true overload of 114% beside one large farm, with no meter | It is within what that farm's floor may add to the sum, so it is `may_be_over`. Charging stops, but nothing discharges and no alarm is raised. 0.6.0 did both, and did so falsely when that farm was idle. `docs/limits.md` says so |
| A surge of 140% of the cap, 40 s or more before a quarter-hour ends | L2. One of 60% was always held |
| Requests over the store's size limit | The probe counts every error, and these are now refused for good. Its other parts pass, with 10,000 feeders and a million changes |
| An upgrade from 0.6.0, compared field by field | The shown guard fell from 300 to 150 kW on a feeder with no solar. Nothing else differed, and no farm lost its signal while the replicas were upgraded |

Fourteen probes' first runs ended in their set-up on the full cores, and were run again. One of those needs 5,300 changes in ten minutes, and got them only with its files in memory; 0.6.0 made changes no faster on that disk.

## The saving, on a seed that development did not use

These are single studies at bb0eea4e. The figure for 0.6.0 (7c100eed) is from another seed, and the seed matters: `market outage` gives 0.843 on that one, with the same code.

| fleet and stress | share of the optimum | target | 7c100eed, on another seed | alone | breaches | farms worse off | peak over the cap | rounds published | rounds with an alarm |
|---|---|---|---|---|---|---|---|---|---|
| window meter | 0.942 | 0.94 | 0.891 | 0.754 | 0 | 0 | 0.991 | 1.00 | 0 |
| january | 0.732 | 0.77, missed | 0.728 | 0.779 | 0 | 0 | 0.896 | 1.00 | 0 |
| january meter | 0.914 | 0.92, missed | 0.882 | 0.779 | 0 | 0 | 0.993 | 1.00 | 0 |
| small | 0.717 | 0.75, missed | 0.721 | 0.805 (breaches) | 0 | 0 | 0.900 | 1.00 | 0 |
| small meter | 0.943 | 0.94 | 0.912 | 0.805 (breaches) | 0 | 0 | 0.993 | 1.00 | 0 |
| window connections jump | 0.867 |  | 0.851 | 0.789 (breaches) | 0 | 0 | 0.943 | 1.00 | 105 |
| autumn jump | 0.699 |  | 0.722 | 0.882 (breaches) | 0 | 0 | 1.040 | 1.00 | 0 |
| window shock | 0.843 |  | 0.855 | 0.793 (breaches) | 0 | 0 | 0.908 | 1.00 | 0 |
| autumn shock | 0.783 |  | 0.762 | 0.714 (breaches) | 0 | 0 | 1.002 | 1.00 | 0 |
| autumn bad_meter | 0.939 |  | 0.917 | 0.790 (breaches) | 0 | 0 | 0.993 | 1.00 | 36 |
| autumn subtle_meter | 0.942 |  | 0.921 | 0.790 (breaches) | 0 | 0 | 0.993 | 1.00 | 35 |
| market outage | 0.810 | 0.88, missed | 0.807 | 0.934 | 0 | 0 | 0.900 | 1.00 | 0 |
| window staged | 0.819 |  | 0.860 | 0.627 | 0 | 0 | 0.812 | 1.00 | 0 |
| small hostile | 0.706 |  | 0.700 | 0.805 (breaches) | 0 | 0 | 0.900 | 0.86 | 191 |
| small one_meter | 0.864 | 0.86 | 0.721 | 0.805 (breaches) | 0 | 0 | 0.924 | 1.00 | 0 |
| january one_meter | 0.836 | 0.83 | 0.728 | 0.779 | 0 | 0 | 0.927 | 1.00 | 0 |
| small hostile one_meter | 0.860 |  | 0.700 | 0.805 (breaches) | 0 | 0 | 0.928 | 0.86 | 191 |
| small subtle_meter one_meter | 0.863 |  | 0.721 | 0.805 (breaches) | 0 | 0 | 0.924 | 1.00 | 12 |
| window meter demand | 0.843 | 0.85, missed | 0.616 | 0.641 | 0 | 0 | 0.990 | 1.00 | 0 |
| january meter demand | 0.810 | 0.80 | 0.370 | 0.729 | 0 | 0 | 0.993 | 1.00 | 0 |
| window meter tree | 0.800 | 0.78 |  | 0.717 (breaches) | 0 | 0 | 0.913 | 1.00 | 0 |
| window meter envelope | 0.895 |  | 0.910 | 0.765 | 0 | 0 | 0.990 | 1.00 | 0 |

Not run, for lack of CPU (18 of 40): quarter, quarter meter, winter, winter meter, autumn, autumn meter, window, market, market meter, drift, drift meter, summer, summer meter, autumn meter shock, window hostile, market meter outage, window meter staged, window tree.
