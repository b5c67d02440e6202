# A stricter promise check

Date: 2027-01-08. Area: tests.

**Problem.** `benchmarks/promises` was [looser than the outside check](../fixes/tests/an-independent-check-of-changed-tests.md#the-checks-of-promises-and-savings),
and had no rule for many promises. I read the two side by side, rule by rule.

## Where it was looser

| gap | now |
|---|---|
| A farm's lists had no limit | Ten values, however deeply nested, and also where an update packs them as bytes |
| A live draw's age was `status`'s own word | The reading that is shown must have been posted, or a keeper have answered, in the last 18 s |
| Only a round's opening was held to the last version | So is each update |
| The first listed round's version was not judged | It is |
| `farm status --sent` had to list only updates with receipts | A round may count no more than the farms list |
| The connection and the backup were judged by commands | By each status too |
| Commands of the closing disaster could crash | They may not |
| A tariff's read covered only coming prices | The last hour's too |
| No fault killed one replica while another was cut off, among five | `kill-one-and-cut-another` |

One difference stays: after a restore it expects later caps to be kept, as the product intends.

## What is newly exercised

Each rule covers only what is written here.

| promise | how |
|---|---|
| TAR-1, TAR-2 | Two farms are on a repeating tariff, in a zone 5:45 from UTC. No clock changes for summer |
| TAR-4 | A listed farm's tariff has five hours of prices |
| ENR-5 | A farm is listed with a higher connection and a lower backup |
| FRM-4 | A farm's devices go silent. A stuck meter and a wrong clock are not tried |
| RND-13 | `why` is read for every round that a farm heard. No owner cheats |
| SIG-6 | Each branch's terms; each total's farms by branch; and a branch that is left with seven |
| SIG-7 | Each farm's true export, once it has had no signal for 30 s |
| SIG-8 | A farm tells the live sum that its battery discharges in full |
| MON-5, MON-7 | A farm that is away must be listed as silent. The month's proof is held to the true draw, and then edited |
| REP-7, SEC-3 | A misspelt key; and 400 strangers' connections to each replica, half of which send junk |

`--farm-faults` chooses among the faults in the field, since a short run meets only some.

| trial | rounds, published | faults | broken |
|---|---|---|---|
| `--layout branches`, seed 0, 5 minutes | 61, 37 | 27 | nothing |
| `--layout meters`, seed 1, 3 minutes | 47, 42 | 14 | nothing |

In the first, export was over its cap for 18 of 19 seconds, and reached 142%. Batteries had stopped charging, while grants to export still stood and no owner could cut them.
SIG-7 is about a quarter-hour's mean, which held.
