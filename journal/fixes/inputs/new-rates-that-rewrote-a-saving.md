# New rates on a day-ahead tariff rewrote the last day's saving

Date: 2027-01-09. Area: inputs. Test: `tests/tariffs/test_on_a_cluster.py`.

**How it showed.** A farm had saved 0.246 by discharging at 0.50. `tariff set` then raised the network charge, and the statement said 0.603, where at most 0.344 was earned. Found by an independent check of the farm.

**Cause.** [A saving follows corrections](../pages/a-corrected-price-and-the-statement.md) of its tariff's prices. Yesterday's day-ahead prices were worked out from today's terms, so new terms looked like a correction.

**Fix.** If the old or the new terms follow a market, `tariff set` stores the prices of the last two days and of today so far as loaded ones, in the same transaction.
A second check found three more routes: the `tariff unload` that follows a `set`, a move from loaded prices, and `unset` before `set`. So `unset` keeps the past too.
`unload` keeps today's past prices if they were stored no later than terms that follow a market. Prices that were loaded after those terms are taken for a mistake, and go whole.
Dating the terms would have needed a new stored field. Doing this between two repeating tariffs would show a typing slip in `tariff show` all day, and farms correct nothing by those.

**Test.** `test_new_terms_with_a_market_leave_the_past_prices_by_which_farms_book_their_saving` in `tests/tariffs/test_on_a_cluster.py`, and the test after it.

**Cost.** Such terms start with the next quarter-hour, and the market's later corrections don't reach the kept prices. `tariff load` can still correct them.
After `unset` of such terms, farms plan by the kept prices for a day, as when any prices run out.

**Open.** The past is still repriced if repeating rates are changed or unset, and a market is set within a day. So it is if today's prices are loaded and unloaded again on the day of new terms.
`test_a_market_that_follows_another_change_of_rates_leaves_past_prices` shows the first, and is expected to fail.
