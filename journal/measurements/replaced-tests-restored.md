# Weakened tests, made strict again

Date: 2027-01-08. Area: tests. Test: `tests/secagg/test_cheating_replicas.py`.

[An independent check](an-independent-check-of-relays-and-branches.md) judged these weaker than the tests that they replaced. This lists what became of each, for another such check.

| test | now | the system |
|---|---|---|
| `secagg/test_cheating_replicas.py` | The old bound: a round's six sums leave over a third of the noise. The attacker has one more estimate | **Failed**: the least of six kept 0.328 ± 0.019. Attempts 4 to 6 now have twice the noise, and farms insist on it: 0.424 ± 0.024, by 4,000 draws. The test's noise is seeded |
| `limits/test_reserve.py` | Both old bounds, for farms with no sun, and the second for a roster with no export. With sun, guard and floors together are within the widest range | Passes. With sun the old bound was [the bug](../decisions/exports-in-the-live-sum.md) |
| `limits/test_subtraction.py` | The old ranges are back, beside the product's | As before: a farm ten times the others shows, which is a stated limit |
| `live_loop/test_gain_check.py` | Meters 15% low end the awards, on 100 farms | Passes. **On 20 farms they still don't**, since one farm could fake that (P7). That case keeps its other assertions. I also tried asking it for no single second over the cap, which no version had asked: the worst is 100.8% |
| `deployment/test_signal.py` | A farm must get an answer from the cut-off owner itself, after its lease has ended | Passes |
| `learning/test_rules.py` | Both tests of liars also run with the least weights that the rule can give honest farms | **Failed**: against a tenth of liars, clear evidence moved a parameter to -0.14, and not past -0.9. Two thirds of the farms now have the full weight, where half had. Its effect on the saving was not measured |
| `enrolment/test_stolen_replica.py` | Every field of the bids that the old test compared | Passes |
| `schedules/checker.py` | No exemption. A rejected share must match one that a relay told that owner of | Passes |
| `schedules/whole`, disks | Seeds may empty every farm's disk, and a written scenario does. Two rounds after such faults, installers import the histories, since P3 can't be checked with none | Passes |
| the same, `history` | Just the farms whose disks were emptied must show that trouble | Passes |
| the same, heartbeat | 2 s again | Passes, now that [a relay sends its farms on](../decisions/relays-that-add.md#wrong-guesses) |

Fewer checks in a round would also have met the first bound, but a second owner needs its three attempts. The doubled noise costs at most 2.6% of the cap for an hour,
and only in a round that has had a change of owner and three failed attempts.

No code that only keeps old programs running is left in `core/` or the checker. `format1/` reads stored data.
