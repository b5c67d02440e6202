# Exports in the live sum

Date: 2027-01-08. Area: export.

## The problem

A report starts at its farm's floor: its connection less the guard G. G was at most the largest import connection, so on a feeder of like farms every floor was at or
above zero, and no export counted. With ten farms drawing 110% of the cap and ten exporting 40%, the loop stopped charging, asked for discharge and reported a breach.

A farm that can report an export of E while it draws I can hide I + E. So one sum can't see exports and keep the old guard.

## Options

| option | verdict |
|---|---|
| A second masked value: what is under the floor. Steer by the lower of the two bounds | It loses no room. But only the largest one to three farms are under their floors at night, so that sum is their draw, with noise that averages out in a quarter-hour. Not built |
| Deal wider ranges only while the narrow sum shows no room | The owner must remember and guess when to go back, and each change shows a step. Not built |
| Only count what floors cut off as unsure | No false breach, but on like farms no true one either, and still no charging |
| Also make G pay for what it cuts off, at the 0.1 kW for each kW that floors already cost | Like farms get whole ranges, and only a few large ones are cut. **But** a roster's `export_kw` is by default its `import_kw`, so G doubled, from 400 to 800 kW, on a test feeder with no solar at all |
| **That, with each farm declaring whether it generates** | Chosen. A farm that generates nothing has no export range, and costs nothing. A liar that denies its sun can only overstate its draw |

I first expected to need a declared export peak. One bit is safer: a peak from a dark week would clip the first sunny day.

## What it costs

G in kW on seed 0, by the cost given to each kW of export that is cut off:

| fleet | cap | 0 | 0.05 | 0.1 | farms still cut |
|---|---|---|---|---|---|
| 30 homes | 1,500 | 308 | 312 | 320 | 2 |
| 30 factories | 1,450 | 237 | 237 | 237 | 2 |
| 50 dairy farms | 2,500 | 336 | 339 | 354 | 5 |
| 200 | 10,000 | 816 | 795 | 809 | 2 |
| 900 | 45,000 | 1,105 | 1,160 | 1,171 | 4 |

The share of the optimum on seed 0, in one study each, went from 0.687 to 0.684 on the homes, stayed at 0.731 on the factories, and went from 0.833 to 0.828 on the 50 farms. None breached.
