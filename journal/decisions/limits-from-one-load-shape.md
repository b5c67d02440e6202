# Limits take their detail from one load shape

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_load_shape.py`.

**The problem.** [Two outcomes showed a neighbour's usual day](../fixes/cap-check/two-outcomes-showed-a-neighbours-day.md). The outcome is signed once for all farms, and those of 0.7.0 must verify it, so its fields had to stay. A bound could only become more cautious.

**Options.** Only the last was built. The others were worked out.

| option | why not |
|---|---|
| Round the limits coarsely | One farm of ten is a tenth of the load. Steps that hide it cost more room than it takes |
| Hold the limits for a day, and lower them where safety needs it | The slots that were lowered are the busy hours of a farm that came back. And each day's limits can still be subtracted from the last |
| Make every limit flat over four hours | It costs in every round, and smears each temporary cap over four hours |
| Keep one sum's detail, and move each four hours as a whole | Chosen |

**The rule** is in `core/limits/load_shape.py`. It acts on the load, before the limits are worked out, so caps keep their own quarter-hours. While the same farms are summed, every round replaces the shape, and the limits are exactly what they were. A shape is replaced by one with eight *more* farms, and not by any that differs by eight: ten farms that leave and nine that return would otherwise show the tenth. The sale and the live loop go by the true sum.

**Measured.** The check that found it guessed 18 of the neighbour's 18 busy quarter-hours before (correlation 0.90), and 1 after (-0.05). Chance is 3.

Each row is one `lowmere study` of 336 rounds, in which each farm misses 4% of the checks. "After" also has [the rule for few live batteries](../fixes/cap-check/a-total-of-one-live-farm.md). No run had a breach or a refusal. No farm was cut off for long, so the cost of a lower fallback allowance in an outage is not in these figures.

| fleet | saving before | after |
|---|---|---|
| `--sites 12 --days 21 --seed 3` | 2,862 | 2,844 (-0.6%) |
| `--sites 30 --days 21 --seed 4 --meter` | 10,974 | 10,964 (-0.1%) |

**What still shows.**

- Six figures a day for a farm that joins or leaves the sum: about its declared peak less its load in each four hours. Its absence must lower the limits, so some of this can't be avoided.
- After a week without that farm the shape is replaced. The two shapes share no day, but a farm that stands out from the others' changes between weeks shows.
- `cleared`, for 90 minutes at a time and mixed with every farm's bids; one bit a slot in `unchecked`, and one for each four hours in `required_discharge`; and `needed_export_shares`, where the import cap needs solar.
- `left_out` still has the missing farms' CRCs. A farm of 0.7.0 that is not listed there takes its award, and only the signature protects the list.
- Replicas and viewers get each round's true sum, as before.
