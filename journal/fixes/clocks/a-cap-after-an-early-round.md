# A sudden cap was ignored after a round had opened early

Date: 2027-01-05. Area: clocks. Test: `tests/deployment/test_sudden_caps.py`.

**How it showed.** Replicas started with their clocks an hour ahead, and decided the next round early. With the clocks
right again, `caps add` said that farms go to their shares, and none did. A lower `feeders set-cap` shares the code.
Found by an independent review of 2ad6c1b.

**Cause.** The last round that could lack the cap was worked out from the clock alone, so the order had already run out.

**Fix.** It is also at least the last round that the store holds, and the last that a restore skips. A round from the
far future is left out: farms don't go by it, and the order would hold them to their shares until that date.

**Test.** `tests/deployment/test_sudden_caps.py`.

**Cost.** None.
