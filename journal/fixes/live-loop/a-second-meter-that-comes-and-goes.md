# A second meter that came and went took most of the charging

Date: 2027-01-06. Area: live-loop. Test: `tests/live_loop/test_farms_that_return.py`.

**How it showed.** An independent check of the fixes to the signal had the second meter send one reading every 20 s. Batteries charged 127 kW, against 513 with both meters sound and 432 with that one dead.

**Cause.** When the second meter returns, farms leave their firm limits, on which they may have been giving charge back. So the level is held at 0 until a reading shows the room, and it takes about 40 s to come back.

**Fix.** A meter that drops out within three minutes of coming back doesn't count as the second until it has reported for that long (`feedback/returns.py`).
Farms stay on their firm limits meanwhile, and the signal still goes by the highest reading. If it goes on for four minutes, an alarm names the meter.
Meters that all fall silent together start afresh, and so do those of a new owner.

Holding only where the level had released more than the firm room was tried before. It won nothing in the model, and brought a breach of 139% back.

| in the model, the second meter is there for | and gone for | kW charged before | now |
|---|---|---|---|
| always | | 551 | 551 |
| | always | 500 | 500 |
| 5 s | 15 s | 105 | 497 |
| 60 s | 15 s | 405 | 498 |
| 175 s | 15 s | 495 | 495 |
| 600 s | 15 s | 536 | 536 |

**Cost.** Where the firm allowance is far under the bold one, a meter that drops out every minute or two now costs all of the difference. No format changed.

**Test.** `test_a_second_meter_that_comes_and_goes…` and those after it, in `tests/live_loop/test_farms_that_return.py`.
