# The fleet's money, and why an hour is closed

Date: 2027-01-08. Area: pages. Test: `tests/limits/test_check.py`.

## The problem

The operator's page showed no money. Each farm measures its own saving, but that figure may not leave the farm by itself (P5), and no farm may move a total far (P7).

| option | verdict |
|---|---|
| Scale the median reward | No. It is a replay and no measurement, and is not from a secure sum |
| A second secure sum, once a day | No. It needs its own keepers, proofs and retries, for one number |
| A rolling 24 hours, in the hourly sum | No. Its differences would show each hour's saving, and so the fleet's dispatch |
| Yesterday's saving as one value in the hourly sum | No. A farm with no export can send nothing below 0, so days with a loss would be dropped |
| Yesterday's gain and loss, as two values | Chosen. 366 values fill the same 69 rows of the range proof as 364, so no message grows. The noise's mean cancels between the two |

Money is sent as kW over 8 hours at the round's mean price. With 4 hours the noise would be half, but by calculation a 400 kWh battery behind 69 kW would be clipped on an ordinary day.

By calculation, at a mean price of 0.25:

| | 24 farms under 1,200 kW | 900 under 45 MW |
|---|---|---|
| the noise's deviation in a day's figure | 51 | 566 |
| the most that one farm of 69 kW in and 30 out can add or take | 198 | 198 |

A figure covers the farms that were in the sum, and the page says how many. Farms in shadow mode add nothing. `study` steps farms in compiled code, so its figure is only noise; its report has exact ones.

## A closed quarter-hour

The check stores a closed slot's terms without the margin, since only load alone can refuse a round. So the slots that most needed explaining looked the roomiest.
The evidence now also holds the terms with no charging, and the page and `lowmere why` say how far those are over the cap, largest first. The day's chart marks such slots.

In `limits/test_check.py`, the sum's length went from 364 to 366.
