# A branch with no sum was green at twice its cap

Date: 2027-01-10. Area: pages. Test: `tests/page/test_verdicts.py`.

**How it showed.** An independent check of the pages capped three farms of 20 kW each at 30 kW. The page stayed green, and `status` exited with 0.

**Cause.** Only measured caps had a verdict.

**Fix.** Each replica sets the farms' declared peaks against the cap in force. If they don't fit, the page is not green, and there is the notice `peaks_over_cap`. If even a mean day's peaks at this time of day don't, `over_cap` is raised. No figure is shown, since it would be a few farms'.

**Cost.** None in saving. On two practice trees, four small branches' usual peaks came to at most 51% of their caps. A new overload is told only once farms have declared it, after midnight UTC.
