# Showing the check's terms

Date: 2027-01-05. Area: cap-check.

`lowmere why` gave a summed draw and one "reserve", which held every margin too, so nobody could audit an allowance.

The API now works out each allowance's parts from the stored terms, and takes their words from `TERM_WORDS`. The command and the
page name no term, so a new one needs only a row there. The margin's terms are listed apart, as they add in quadrature. Sharing the
margin out among them would give one column that adds up, but of figures that are not the stored terms; that was not built.

The evidence also keeps the firm allowance that the terms are for, because a refused round's limit can be another.

| compressed bytes in one round | without the terms and that allowance | with |
|---|---|---|
| evidence, 24 farms, 2 absent, no meter | 2,536 | 3,633 |
| the same check, with 900 farms' names and random weights | 8,719 | 9,913 |
| the check's result alone, 24 farms, 2 absent, metered | 1,641 | 3,637 |

The cost doesn't grow with the farms. At 2 kB it is 1.4 MB for the 720 rounds that a feeder keeps.
