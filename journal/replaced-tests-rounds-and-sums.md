# Tests replaced with absences told by the owner, the early close, and partial sums

| was | why it went | now |
|---|---|---|
| `limits/test_subtraction.py`: a farm hides the hours around a round that was held without it; and since the first round, if it joins | missed rounds no longer decide what is hidden | the same two cases with the live sums that lacked it, the reboot, and the same exact spans; and that a missed round alone hides nothing |
| the same file: a farm ten times the others, with ranges made by the test | the product deals other ranges | the same loads and bound, with the ranges of each guard. `declared` is still expected to fail |
