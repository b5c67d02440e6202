# The month's proof

Date: 2027-01-08. Area: keys.

**The problem.** A round's evidence holds the last hour's measured means, but it is deleted after 30 days, is missing for any hour with no round, and names farms.
Nothing could be given to a network operator.

| question | options, weighed by reading | chosen |
|---|---|---|
| Where are the records? | Keep evidence for 13 months: about 100 MB at 900 farms. One key a quarter-hour: 41,000 keys a feeder, all in etcd's memory. One key a day | One a day, written by the owner under its fence |
| How do they survive a restore? | Under a fixed key, a restore must choose between the backup's day and the store's, and either can hold what the other lacks | The key ends in a hash of its value, so a restore only adds, and a reader merges |
| When are they deleted? | By age, a clock that jumps two years erases all | By the count of recorded days |
| Who signs? | The co-op's own key shows only what the engineer says. One replica's can be stolen | A majority, when asked. Nothing is signed each quarter-hour, so a replica's new key costs nothing |

A sum of farms can be too low, when farms are absent, and too high, by their floors. The first design had only a draw and a cap, and would have called
a quarter-hour safe with half the farms unseen. Each row now has a least and a most, and says "no" only if the most is within the cap.

Adding branches showed that their means, and the export's, were not handed to a new owner. An excess before a failover was neither made up for nor told. They now are.

**The page's move to another replica** was decided beside this. Handing the login over would be smoothest, but the page's script comes from a replica,
so a stolen one would collect a token for the others. The page moves with no login, and each replica keeps its own cookie.
