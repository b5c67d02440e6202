# Half of a market's answer was stored as prices

Date: 2027-01-09. Area: inputs. Test: `tests/tariffs/test_entsoe.py`.

**How it showed.** An independent check of the connectors cut an answer in the middle of a figure. 44 of 192 stored prices were wrong.

**Cause.** entsoe-py reads broken XML, and repeats the last price to the end of the day.

**Fix.** The answer is parsed strictly first, and its zone, unit and currency are checked. A damaged one is asked for once more at once.

**Test.** `test_an_answer_that_is_cut_anywhere_gives_no_prices` in `tests/tariffs/test_entsoe.py`.
