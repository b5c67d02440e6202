# A round with no sum sized the fallback as if silent farms heard it

Date: 2027-01-06. Area: cap-check. Test: `tests/limits/test_changed_rosters.py`.

**How it showed.** Found by an independent check of [the fix for silent farms' charging](silent-farms-in-a-round-with-no-sum.md), on the real programs. Eight farms were cut off, and seven joined, so there was no sum.
Those were cut off too, and the cap was cut to the firm cap. Their fallbacks added up to 114% of it (RND-10).

**Cause.** [Older fallbacks](fallbacks-of-two-ages.md) were allowed for only at farms that a sum had lost. A round with no sum notes none. Nor does a later sum miss a farm that no sum ever had.

**Fix.** With no sum, farms that sent no update count too. With a sum, so do all that have reported peaks and are not in it. The case was run again once, and drew 69%.

**Tests.** `test_they_fit_together_if_either_was_given_with_no_sum` in `tests/limits/test_changed_rosters.py`.

A test in `tests/limits/test_no_sum.py` was wrong. It asked for unchanged limits while silent farms held a fallback of 0.3, which is within their part of the cap, but not of the firm cap.
It now asks that with 0.125. With 0.3, a new one asks that nothing but the fallback changes, and that this fits.

**Cost.** The others' fallback is lower, or closed, while such farms may hold more than their part: in that case the seven got none. It can be closed too in the outcome of a round that heard nobody, until the next one. No study was run.
