# Prices in another currency or sign, and past prices that changed

Date: 2027-01-10. Area: inputs. Test: `tests/tariffs/test_likely_mistakes.py`, `tests/tariffs/test_on_a_cluster.py`.

Independent checks found all three.

## A market's euros were added to kronor

With `import_factor = 1.25` for VAT, an evening that costs 4.48 SEK was priced at 1.23. The market's currency is now stored beside its prices, and a tariff gets none of them unless its factors can hold the exchange rate.

| option | why not, or why |
|---|---|
| refuse in the fetcher | one market serves many tariffs, and new terms use prices that are stored already |
| a currency in each day's stored prices, or a key in the terms | a new stored format, which the last release's replicas could not read during an upgrade. A required key would also stop tariffs that are right |
| a key of its own, and a rough table of rates | chosen. A factor is refused if it is 1, or nearer to 1 than to the rate |

Between euros, pounds and francs, tax is as large as the rate: 1.02 is right for pounds with 20% of tax, and 1.05 may be tax alone. No rule can tell those apart, and at first any factor but 1 was taken on trust. `tariff set` now asks, and stores nothing without `--insist`. That goes for a currency with no rate in the table too. Terms that were stored before are kept. `tariff set` and `tariff list` name the market's currency whenever it is not the co-op's. A market that changes its currency is not fetched again until it is unloaded.

## Export written as a cost

Amber writes every price as a cost, so export that earns is negative. Counting negative hours would not do: with the sign turned, a sunny day's truly negative hours are positive. Real negative prices come when import is cheap. So a tariff is doubted if export is negative in over three quarters of its dearest quarter of hours. Under 12 hours of prices are not judged.

## Past prices

They were stored only when a market was involved, so two changes of terms in a day repriced a booked saving from 0.25 to 0.50. Now every `set`, `unset` and `unload` stores them first, and both special cases are gone. The cost: a slip in the terms or in a load stays in the past prices until a `tariff load` corrects it.

At first that held for the running quarter-hour too, so new repeating prices, which used to hold at once, came up to 15 minutes late. An independent check found that. Between two repeating tariffs, only the quarter-hours that have ended are now stored. If a later change stores the quarter-hour of that one, all of its saving is counted at the new price.
