# Each farm's own tariff

Date: 2027-01-05. Area: inputs.

**The problem.** A cluster had one tariff, loaded by hand. An outside trial billed a study's dispatch at other prices: its 4,698 EUR became
-952 on a flat tariff, and -1,327 on a night tariff. [The design](../../docs/tariffs.md) is ported from the work that was set aside at 6964fc6.

## Measured

Shares of the optimum by an outside scorer, from one `lowmere study` each with its faults, on seed 0. Feeders have two meters and tight
connections. A fifth of the farms are on a flat price, and a fifth on day and night rates.

| | share | target | breaches | farms worse off |
|---|---|---|---|---|
| cheap evening window, 50 farms | 0.946 | | 0 | 0 |
| the same, 200 farms | 0.931 | 0.90 | 0 | 0 |
| measured homes in autumn | 0.910 | 0.86 | 0 | 0 |

`lowmere report` gave the first run 95%, by its own optimum. These are from the first commit with tariffs.
After later changes to the planner and the live loop, the first fleet gave 0.938, again with no breach and no farm worse off. The others were not run again.

## Decisions

- **A farm is sent only its own tariff.** Sending all is simpler, but costs each farm 2 kB a round for each. The digest that binds a check to its
  round therefore leaves prices out. Nothing in the sum rested on them: bids were always planned on the newest prices.
- **The round's record says which farms are on which tariff.** The set-aside work looked that up in the roster. With it in the record, a new
  owner repeats the same `Open`, and moving a farm is a revision like any change of price. The cost is the ids of the farms that are not on `main`, once a round.
- **One ladder.** Congestion prices were parts of each farm's own mean price, so a step would be more money on a dear tariff. The owner now states one
  reference price where tariffs are mixed. The old ladder was not run with mixed tariffs, so what this gains by itself is not known.
- **A repeating tariff goes to the farm as its rules.** Expanded by the owner, it would end with the two days that a message holds.
- **A market's prices are stored like a tariff's**, under the name `market:SOURCE/AREA`, and factors are applied on reading. The set-aside work had a
  record and a prefix for them. This way backups, restores and the review after a theft needed only to learn the terms' keys.
- **Every replica fetches, and only while the store is short.** Electing one would save two requests a day, and add a way to fail.
- **entsoe-py's raw client and parser** are used. Its pandas client drops each price's length. Its errors and debug logs hold the URL, and so the
  token, so errors are reworded and those logs are off. The real server could not be reached, and the tests replay one recorded answer.
- **One time zone for the co-op**, not one for each feeder, and no plug-in interface for other markets: nothing needed either yet.

## Missed at first

A farm in fallback plans on a fading mean of the prices that it has heard. After a move to another tariff that would have been a mean of both for about
a week. It is now forgotten when the farm's `tariff_id` changes.
