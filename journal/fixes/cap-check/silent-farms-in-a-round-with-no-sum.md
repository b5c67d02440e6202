# A round with no sum left out what cut-off farms charge

Date: 2027-01-06. Area: cap-check. Test: `tests/limits/test_no_sum.py`.

**How it showed.** Found by an independent check on the real programs. Six farms of 14 were cut off and charged by their fallback, and the other eight discharged for them under a deep cut.
When one of the eight stopped there was no sum, the discharge ended, and the feeder drew 115% of the cut. `why` showed spare room, and there was no alarm.
With no cut, eight farms were cut off and seven joined: those were let charge, and the feeder drew 104% of its cap (RND-10).

**Cause.** With no sum the check did not know which farms would hear its outcome. It allowed for a third of the batteries keeping a higher allowance, and asked for no discharge on their account.

**Fix.** A farm that sent no update in the round is taken not to hear the outcome, and to charge by the last one or by any fallback that it can hold.
The others get no more than that leaves, and discharge for it as they do with a sum. It is in the stored terms, and counts towards `temporary_cap_unchecked`.

Both cases were run again, once each. The first drew 92% of its cut with no sum, and raised that alarm; it did not wait for the next quarter-hour, which took the old code from 104% to 115%. The second drew 84%.

**Tests.** `tests/limits/test_no_sum.py`.

**Cost.** Nothing where silent farms hold no more than the round's own allowance: three runs of 30 hours with no sum, with 0 and 2 farms of 6 and 5 of 12 silent, charged and earned the same before and after.
Otherwise the others charge less. The discharge goes by reported peaks, which are above the real load, so it can be more than is needed. A farm that returns after a round that heard nobody may be asked for it too, until the next outcome.
As with a sum, batteries that are too small for both now cancel that charging, and don't shave load. No study was run for this.

A proposal's state gains the list of silent farms, which is emptied when the round is decided. An older proposal is read as having none.
