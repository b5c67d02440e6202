# Of two prices for one hour, either was stored

Date: 2027-01-09. Area: inputs. Test: `tests/tariffs/test_entsoe.py`.

**How it showed.** A test that changes each field of the market's answer led to it. An answer with another auction's series beside the day-ahead one was read with no word, and so was one of intraday prices.

**Cause.** The library joins every series, and reads neither the document's type nor the contract's.

**Fix.** Those fields must be as asked, and two differing prices for one period are refused, with its time.

**Test.** `test_a_repeated_series_is_read_unless_its_prices_differ` and the next in `tests/tariffs/test_entsoe.py`. Events and meter files have tests like that one.

**Cost.** Such an answer stores nothing, so its prices must be loaded by hand.
