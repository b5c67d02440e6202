# A weekly peak passed the check

Date: 2027-01-05. Area: cap-check.

**How it showed.** On one night of each week, sites with no battery ran 40 kW in the cheap hours. That night was in every farm's traces, every round was published, and 900 farms reached 111% of the cap.
Found by an independent review of 2ad6c1b.

**Cause.** Farms sent only their mean over the week, in which the peak is a seventh. The variances add as if farms were independent, so they miss what farms do together.

**Fix.** For the coming 90 minutes, which are all that is dispatched under one outcome, the sum holds each of the seven days under each open candidate. The worst
adds in full, and `verify` checks that. On 200 farms the case now peaks at 91%.

- A fallback lasts all day. Each day's sum at every hour, in every round, would show too much of single farms. So the sum holds each farm's own highest demand
  by half hour, which bounds every day, and the fallback must fit on that.
- When farms go missing, that sum falls by their part, which is then reserved for them. Their reported peaks are of a mean day, and would miss it.
- Three cases were left, and mended later: [a sale of bids](a-sale-on-the-worst-day.md), [a short peak](a-short-weekly-peak.md), and [an early one on the first day](an-early-peak-on-the-first-day.md).

**Tests.** `tests/limits/test_known_loads.py`, the cases of a peak; the planted bug "no room for the worst day". [The cost](what-is-known-adds-in-full.md).
