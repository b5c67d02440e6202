# Four merge rules and the congestion price, removed

Date: 2027-01-05. Area: cap-check.

**Problem.** Ten merge rules were built in, and four of them existed only to fill a table. Two of those needed a congestion
price, which had a branch in the policy's wire format, the secure sum's layout, the cap check, the farm's planner and the
history checker. Two needed the last check's result, which the check stored for them in every round.

**Figures.** Shares of the optimum on generated fleets of 90 farms for 168 rounds, the mean of two seeds, which differ by at
most 0.004 (`make merge-table` at a4a58f7). They were not measured again for this decision.

| rule | window | market | drift | rounds refused, of 168 | without the check: peak / cap | breaches without it |
|---|---|---|---|---|---|---|
| `default` (kept) | 0.913 | 0.972 | 0.835 | 0, 0, 0 | 0.98, 0.91, 0.98 | 0, 0, 0 |
| `default-price`: the default, and a price by dual ascent | 0.913 | 0.972 | 0.836 | 0, 0, 0 | 0.98, 0.91, 0.98 | 0, 0, 0 |
| `penalty` (kept) | 0.896 | 0.968 | 0.791 | 168, 168, 168 | 1.72, 1.36, 1.98 | 61, 31, 68 |
| `softmax`: sharper weights than `penalty` | 0.896 | 0.968 | 0.791 | 168, 168, 168 | 1.72, 1.36, 1.98 | 61, 31, 66 |
| `price`: `penalty`, and the price alone | 0.896 | 0.968 | 0.790 | 168, 168, 168 | 1.71, 1.35, 1.88 | 61, 31, 67 |
| `switching`: one allowance stepped up or down, after CRPO and FedSGM | 0.871 | 0.951 | 0.747 | 5, 5, 44 | 0.88, 0.81, 0.89 | 0, 0, 0 |

**Decision.** Remove all four. The price adds at most 0.001, which is less than the spread between seeds, and alone it does not hold
the cap. `softmax` equals `penalty`. `switching` is safe, but 0.02 to 0.09 behind the line search. [The rules' own entry](../../decisions/merge-rules.md)
says how they were built.

**What it costs.** A rule from another package can no longer set a price, or see the last check: it maps the line search's points
to the allowances that it offers. The check's stored state loses a field.

**A wrong guess.** I expected that deleting `Policy.price`, which is empty under the other rules, would change no result. It changed
the recorded studies' digests: the secure sum's noise is seeded from a hash of the encoded candidates. So the field stays, always
empty, until a change that alters results anyway.

fc525e7 is the last commit known to have them.
