# Every change to a roster goes through one rule, and shares are lowered ahead of it

Date: 2027-01-10. Area: enrolment. Test: `tests/enrolment/test_apply.py`.

**Problem.** After `init`, rosters changed one farm at a time, so 100,000 additions would have taken eight hours. Nothing moved a farm or removed a feeder. Six routes each had their own part of the rules for shares that are still held.

**The rule.** A route says what a feeder's roster is to be. `store/roster_rule.py` works out the held shares and whether they fit, and `api/roster_change.py` gives the writes. `apply` sends whole rosters, 10,000 farms to a write.

**A roster that needs room which farms still hold.**

| option | result |
|---|---|
| Store the lower shares, wait, and store the rest | A kill in between leaves a roster that is neither the old nor the new |
| Store the new roster, and withhold the rises | It can't help a lower cap, or a move onto a full branch |
| **Tell farms their lower shares through the register, and leave the roster** | Chosen. The roster's share stays taken meanwhile, so giving up is always safe |

**A move** could be two writes, but then a kill leaves the farm on both feeders or on neither. So feeders that exchange farms change in one write. That limits them to 20,000 farms together. A farm's card names its feeder, so it joins again. A new voucher sent over its link would save that visit, and was not built.

**A column that a file lacks** keeps the stored figure. Otherwise the files that `init` read would undo every later `set-check`, and the `metered` that `meters add` sets.

**Times,** with the command, three real replicas and 24 running farms all on two cores of a busy machine. Feeders had 28 to 3,484 farms. The first run had rounds of 300 s, and the second of an hour.

| command, in s | 24 farms | 100,000 on 1,000 feeders |
|---|---|---|
| `apply --dry-run` | 1.1, 1.4 | 7.8, 8.9 |
| `apply`, all new | | 28.5, 33.9 |
| `apply`, all changed; at 100,000 the 819 feeders that a kill had left | 1.4, 1.6 | 29.1 |
| `apply`, no change, while the new feeders were starting | 1.0, 1.1 | 24.9, 19.6 |
| `apply`, one move and one feeder removed | | 12.6, 13.0 |
| `export` | 0.9, 1.0 | 6.7 to 11.7 |
| `farms invite --new` | 1.0, 1.1 | 259, 144 |

No running farm waited over 12.1 s for a signal during any `apply`, and each of their rounds was published. In the first run, `invite` met a round of all 1,001 feeders, and signals stopped for up to 90 s. The two cores were full, but that was not tried on more. Making a token takes 0.18 ms, so most of that command's time is the cluster's.

`init` read 1,000,000 farms on 10,000 feeders in 59 and 66 s, with 1.1 GB. One replica had stored them 31 s after its start.
