# What the pages and the report said wrongly

Date: 2027-01-10. Area: pages. Test: `tests/page/test_verdicts.py`, `test_panels.py`, `test_farm_page.py` and `test_report.py`.

Found by an independent check of both pages in Chromium, for a co-op in Auckland.

| it said | cause | now |
|---|---|---|
| Green, beside a mean of 2,272 kW under a cap of 900 | The verdict went by the latest reading | The server's verdict covers the mean, and the page words it by `verdict_on` |
| Green to a viewer, while the reading was over the cap | A viewer's verdict is the last quarter-hour's | It is grey, and the page says that the view is delayed |
| "A branch's cap breached", sure or not | Those breaches reached the page only as sentences | `cap_breaches` has each cap's name, figures and verdict. Certain alarms come first, and feeders take turns in the list |
| A loss on the day before the co-op existed | The first sum always holds "yesterday", which was noise | A day before the feeder's first round is left out. A total within twice its noise is "too small to tell" |
| "Last in the round of 23:02", of farms never invited | A new owner took every farm that its record didn't name to be up to date | A farm with no key starts as never heard |
| "To keep the farm within its fixed share", at 20 kW of 90 | Any finite share was blamed | The share is named only if the load, or its mean, is over it |
| "The co-op can't be reached", to a revoked farm | The next address's error replaced the refusal | The session keeps the refusal until it is welcomed |
| "Charging", two minutes after the controller stopped | The page reloaded itself, and not at all once a field was touched | It fetches itself every 15 s, and keeps only the field |
| Keep full ended 13 hours early | The zone changed between the form and its answer | The form sends its zone |
| 122,000 a year, and 6.4 years to pay back 960,000 | The saving is after wear, and the payback before it | The cost and the fall in bills are shown |

**Not done: a live verdict for viewers.** One bit, over or not, would turn red within 10 s. But near the cap it follows large farms' machines, which is what a viewer is not to see.

**Not done: telling a farm which cap binds.** A signal doesn't say, and its signature covers every field, so farms of 0.6.0 would refuse one that did. A farm on a branch now names both.

**Times.** Stored alarms give times of day in UTC, with no date. The page converts them: a forecast to the first such time from its round on, and a breach to the nearest. So they are right across a change of the clocks.

**Tests on a stopped clock.** `tests/page/simulated.py` runs the real API, monitor and owners on the store's model, with a simulated clock, and stops the browser's too. Half an hour of five feeders' live loops then takes seconds.
A test of the simulation had passed only through the fourth bug above: it waited for a saving in a run's first hour.
