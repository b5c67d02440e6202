# Honest farms were named during an upgrade

Date: 2027-01-05. Area: cap-check. Test: `tests/protocol/test_honest_farms.py`.

**How it showed.** In an upgrade from 2ad6c1b, each farm of the other release than its owner's was named for a message of the wrong size.
`status` could not list them, since both releases said 0.1.0. Mending that showed a second fault: the range of a variance had changed too, so two older
keepers in one group agree on a wrong total, which was believed.
Found by an independent check.

**Cause.** Each end works out the sum's layout and ranges for itself, and no message said which it had used.

**Fix.** `Check`, `MaskedShare`, `Unmask` and `MaskTotal` end in a `sum_format`, which reads as 0 from the older release. An owner rejects an answer in another
format as `stale`, which names nobody. The older owner can't be mended, so a farm doesn't answer a question in another format. The release is now 0.2.0.
A share of the wrong size in the right format is still named. A faulty farm can claim another format, but is then only left out, as if it were silent.

**Tests.** The three that say "not yet upgraded" in `tests/protocol/test_honest_farms.py`. The first had been expected to fail. Its share was only cut short, as a faulty
farm's might be; now it also lacks the new field, as the older release's does, and the one that is only cut short must be named.
The real farms of each release were also run against the other's owner, 1 and 6 of 20, for three rounds with no meter. Every round was published, and nobody was named.

**Cost.** One byte in each of four messages. While releases are mixed, a group with two keepers of the other release costs an attempt, and three such attempts the round.
On a metered feeder an older keeper refuses a query, since one kind of range is new to it.
