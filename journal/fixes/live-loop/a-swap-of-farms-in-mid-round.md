# A swap of farms in mid-round left a feeder with no signal

Date: 2027-01-09. Area: live-loop. Test: `tests/schedules/test_schedules.py`.

**How it showed.** Seed 272 of the live schedules replaced some farms. The roster had enough farms before and after, yet there was no live sum until the next round.

**Cause.** The live loop follows the roster at once, but a new farm was turned away until a round had it. Seven were left.

**Fix.** Making the loop wait too would not help, since a removed farm is shut out at once (ENR-3). So a new farm is admitted at once, to the live sum. It hears prices and caps, but no outcome, since none was checked with it. It joins the rounds when the next one opens, on the same connection.

**Tests.** Seed 272 in `tests/schedules/test_schedules.py`, whose schedule no longer undoes the swap, and `tests/protocol/test_newcomers.py`.

**Cost.** None is known.
