# New rates on a day-ahead tariff rewrote the last day's saving

**How it showed.** A farm had saved 0.246 by discharging at 0.50. `tariff set` then raised the network charge, and the statement said 0.603, where at most 0.344 was earned. Found by an independent check of the farm.

**Cause.** [A saving follows corrections](a-corrected-price-and-the-statement.md) of its tariff's prices. Yesterday's day-ahead prices were worked out from today's terms, so new terms looked like a correction.

**Fix.** If the old or the new terms follow a market, `tariff set` stores the prices of the last two days and of today so far as loaded ones, in the same transaction.
Dating the terms would have needed a new stored field. Doing this between two repeating tariffs would show a typing slip in `tariff show` all day, and farms correct nothing by those.

**Test.** `test_new_terms_with_a_market_leave_the_past_prices_by_which_farms_book_their_saving` in `tests/tariffs/test_on_a_cluster.py`.

**Cost.** Such terms start with the next quarter-hour, and the market's later corrections don't reach the kept prices. `tariff load` can still correct them.
The past is still repriced by a change to a market that follows `tariff unset`, or another change of repeating rates, within a day.
