# Tests replaced with absences told by the owner, the early close, and partial sums

Date: 2027-01-08. Area: tests. Test: `tests/limits/test_subtraction.py`.

| was | why it went | now |
|---|---|---|
| `limits/test_subtraction.py`: a farm hides the hours around a round that was held without it; and since the first round, if it joins | missed rounds no longer decide what is hidden | the same two cases with the live sums that lacked it, the reboot, and the same exact spans; and that a missed round alone hides nothing |
| the same file: a farm ten times the others, with ranges made by the test | the product deals other ranges | the same loads and bound, with the ranges of each guard. `declared` is still expected to fail |
| `secagg/test_cheating_replicas.py`: one round's six sums leave over a third of the noise | false for 62% of seeds: the least of six keeps 0.328 ± 0.019, by 4,000 draws. Any change to a check's bytes reseeds it | both estimates must be within three deviations of what the noise gives. That lower bound is 0.27, so it is **less strict** on that side; the docs now say "about a third" |
| `hostile/test_waiting.py`: one farm alone holds a check for the grace period | the wait is shorter | the same acts, and exactly the shorter wait |
| `protocol/test_future_rounds.py`: a rebooted keeper totals the next round | it rebooted without a new connection, on which it is now sent whole cards | it connects again; the same assertions |
| `secagg/test_live_hostile.py`: partial sums add up; and the planted bugs of `RoundMachine` and `MaskedSum` | the code has moved | the same, at the new places, with the two relays' farms interleaved |
