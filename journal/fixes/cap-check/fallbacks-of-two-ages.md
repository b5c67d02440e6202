# Old and new fallback allowances did not fit together

Date: 2027-01-06. Area: cap-check. Test: `tests/limits/test_changed_rosters.py`.

**How it showed.** An independent check of the coordinator suspected it from the code. In a model, ten farms were cut off, thirty more were installed, and then all were cut off.
Together they drew 114% of the firm cap, which a fallback must keep.

**Cause.** A fallback allowance is the room under the firm cap over all batteries' kWh, as if every farm would hold it. The ten held one that shared the same room among ten.
The firm allowance reserved for that, but only under the whole cap.

**Fix.** Farms that have left the sum are taken to hold the highest fallback allowance of the last week. Where that is above the new one, the others share what it leaves.
This holds for any cause of a lower allowance, such as more load or a lower firm cap.

A farm that is in a round's sum is taken to hear its outcome. If it misses that, the next round counts it as away.

**Test.** `test_fallbacks_from_before_and_after_a_roll_out_fit_together` in `tests/limits/test_changed_rosters.py`.

**Cost.** On 48 farms with a quarter cut off for six days, nothing: the savings were the same. When the rest were then cut off for two days too, they saved 2% less over the run. One run each.

An independent check found one more. For a week after a restore, a farm that leaves counts at the most that a lost outcome could have given it. With one of nine stopped, the others' fallback allowance
was 0.050 to 0.062, against 0.069 to 0.080 before this fix, in one run each. By the arithmetic, about a third away would close it.
