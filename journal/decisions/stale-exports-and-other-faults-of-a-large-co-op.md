# An export remembers what it saw, and other faults from running a large co-op

Date: 2027-01-10. Area: enrolment. Test: `tests/enrolment/test_apply.py`, `tests/hostile/test_network_logins.py`, `tests/learning/test_forecaster.py`, `tests/farm/test_demand_charges.py`.

Someone who had not written them used `apply`, the client, network logins, demand charges and the forecaster from the manual. All figures are from a busy machine.

**A stale export.** After `set-cap`, `farms change` and `meters add`, an earlier export raised the cap from 1,500 to 2,000 kW, raised the share and unmetered the feeder. None of that needed consent.

| option | why not, or why |
|---|---|
| Ask for consent to whatever loosens something | Scripts give `--yes`, and a lost share is still lost |
| A digest of each feeder in the folder | Any farm that joins or is changed would make the whole feeder stale |
| **A digest of each row** | Chosen. Only a row that the co-op has changed since, and that the folder would change again, is refused |

**A network login outlived its feeder.** While that was gone, the 404 named the co-op's other feeders. Once the name was used again, the login could cap the new feeder. A removal now takes the feeder out of logins, in the same write. A restore does not put it back.

**The feeder's week showed an absent farm to the others.** Two days' versions had totals of the same six days. With the product's noise and one farm missing from the second, a linear fit explained this much more of that farm's 90-minute peaks than the first total did:

| farms | before, three seeds | each block published once |
|---|---|---|
| 12 | 44%, 15%, 19% | 0 |
| 30 | 3%, 0, 5% | 0 |
| 100 | 0, 1%, 0 | 0 |

The hours of a UTC day before its first version are still sent twice, and a `go-back` to a version with no forecaster starts the week afresh. Savings were not measured again.

**The statement claimed a saving on peaks that it had not seen.** With the controller off over one milking, it showed 500 where the supplier would bill the whole peak. Gaps now count at that time of day's median load, with an idle battery. So the test of a peak that outlasts a restart now imports the month's earlier days. Its assertions are the same.

**Lists read one feeder at a time.** With 100,000 farms on 1,000 feeders, `farms list` once took 32 s, and a command gives up at 40. An old and a new replica of one cluster were asked in turn, and gave the same output:

| s | one at a time | 16 at a time |
|---|---|---|
| `farms list` | 15.6, 15.3, 16.6 | 5.3, 6.5, 5.1 |
| `meters list` | 13.0, 16.4, 12.4 | 3.3, 3.2, 3.4 |
| `tariff list` | 7.2, 8.9, 6.4 | 2.3, 2.6, 2.2 |

**Changed tests, read a second time.** `test_a_new_list_lengthens_no_command…` is stricter with its lower firm cap: it now asserts that the allowance is under the award, without which its two cases could not differ. The refusal tests in `limits/test_check.py` and `cluster/test_rounds.py` run the rules that they ran before, under the name `unrestrained`, with the same assertions.

## Each command's time

Seconds, one run each. The command and three replicas shared four cores with two other small co-ops, on a machine with a load of 50 to 150. Farms were listed, and not running.

| command | 24 farms | 100,000 on 1,000 feeders |
|---|---|---|
| status (prints 9,006 lines at 100,000) | 1.8 | 2.5 |
| status --feeder; rounds; why; changes | 1.5; 1.3; 1.2; 0.9 | 2.2; 1.1; 1.7; 2.3 |
| farms list --feeder | 1.1 | 2.0 |
| farms add; change; invite; revoke; remove | 2.0; 1.7; 1.6; 3.2; 2.5 | 4.0; 2.0; 2.1; 2.6; 1.4 |
| caps add; caps list | 3.6; 1.8 | 2.5; 2.5 |
| tariff set; pause; resume; replicas list | 1.9; 1.2; 1.5; 0.9 | 1.4; 3.7; 1.5; 1.9 |
| backup | 1.2 | 3.7 |
| export; apply --dry-run | 0.7; 1.0 | 9.3; 18.1 |
| apply of the last 70,571 farms, beside a second apply | | 50.4 |
| Python: export, then apply one move and one feeder's removal | | 44.4 |
| farms invite --new | | 88.9 |
| farms list | 1.1 | 5.1 to 6.5 (before the fix: 15.3 to 16.6 in turn with it, and once 31.7) |
| meters list | 1.6 | 3.2 to 3.4 (before: 12.4 to 21.9) |
| tariff list | 2.4 | 2.2 to 2.6 (before: 6.4 to 9.6) |
