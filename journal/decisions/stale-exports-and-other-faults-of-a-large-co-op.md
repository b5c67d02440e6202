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
