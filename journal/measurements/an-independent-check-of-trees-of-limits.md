# An independent check of trees of limits and their 5-minute steps

Date: 2027-01-10. Area: cap-check. Test: `tests/schedules/whole/test_nested.py`.

By someone who wrote none of the code, on a busy machine. Each run was made once.

## What was wrong

| fault | how it showed | the rule now |
|---|---|---|
| A farm heard a round open with a higher limit, lost its connection, and still got grants by datagram through a cut | Whole nodes: three farms drew 127 kW where the cut allowed 79, until the round ended | A farm is signalled only if neither its last sum's round nor the open one told it more than its limit now |
| Under a timed cap on export, on a branch with no usual one, a farm that can't curtail counted as if it did | The others got their whole parts, and no round named it | It comes off any cap. Declarations are kept on every feeder with branches |
| A farm of the last release declares that it curtails, but can't read a part | The same, under usual caps too | An update says that its farm heard a part. It says so only then, since an earlier owner would drop the field and change the receipt. So such a farm is found by the first round that has the cap |
| A SIMPLE level of 1 lifted a default of 300 kW to 900. So did an event from "now", after its earlier end | Against the model of a server | Only a power overrides, and only while it holds by both readings |
| A record's cap is the mean over its measured time | With steps of 1,000, 1,000 and 200 kW and the last 150 s unmeasured, a mean of 750 was `under` a cap whose mean was 733. That needs 1,500 kW in the gap | A gap's bounds widen by how far the cap changed. That needs no new stored field |
| `caps add` on a branch with no sum sent the whole feeder to its shares | Whole nodes: the feeder's draw fell from 817 kW to about 20 | Only caps on summed import do |

## Still open

One new site moved one to seven other farms between sections in 349 of 2,000 random trees, and exactly one in 247. That is a step as when one farm joins the sums, but at a farm that did nothing. Borrowing a fixed seven for the head would end one cause, and puts more farms at their connections. It was not tried. A pool that reaches eight must move seven in any case.

## What held

- Whole nodes now have a nested feeder. 16 harsh seeds passed before these changes, and 8 with timed caps after them. They never took the spur over half of its cap, so they test the transformers more than the spur.
- A branch went from 7 farms to 9 and back, at four points in rounds and once with a change of owner. Each time every farm was back in the rounds, and no live sum had under eight.
- A site's 5-minute limit on export held through restarts, with and without a link.
- On the real programs, one farm of the last release shared a transformer with two upgraded ones. Under a cap of 120 kW on export they gave 86, and the old one was named. Once it was upgraded they gave 117.
- A study of 112 dairies on seed 4217, with a spur and four transformers, earned 0.873 of the optimum with meters and 0.864 without. Neither had a breach or a farm worse off. That was before these changes.
- With two pollers on one store, the overtaken one could neither bring back a cancelled event nor cancel a new one.

Batteries with long timeouts were only read.

The replaced tests of `test_branches`, both `test_constraints`, `test_nested_branches`, `test_sections` and `test_live_sum_handover` were read beside their predecessors. They are as strict: each refusal that went is of a layout that is now held, and tested for totals of eight.
