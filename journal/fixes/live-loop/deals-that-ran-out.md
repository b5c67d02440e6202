# The live sum stopped once its owner had spent its deals

Date: 2027-01-10. Area: live-loop. Test: `tests/secagg/test_live_sum.py`.

**How it showed.** With one replica's worker paused, the live loop once stayed out for minutes. An independent check found a likely cause, and not a proved one: an owner earns a deal every five minutes and saves four. With two keepers of a group failing once a minute, the sum stopped for 70 s while 22 of 24 farms were connected.

**Options.**

- Deal 20 s after every failure. That ends the gap. But keepers that all keep failing would then cost each farm 15 KB every 20 s, or 2 GB a month.
- A second budget for failed epochs (chosen): 240 deals, and one more each hour, so at most 15 MB a month for each owner. The wait is 20 s, or the time for which repairs have brought no sum, so it doubles while they are futile.

**Result.** Fifteen such failures in a row leave no gap as long as a grant's life. Keepers that never answer again cost at most three more deals in the first hour.

**Left.** After four hours of a failure every minute, the old rate applies again.
