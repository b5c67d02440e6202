# A farm's old disk brought back a share that it had given away

Date: 2027-01-06. Area: store. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check of the promises lowered one farm's share, gave it to another, and cut that one off. The store then lost the change, and the first farm was put back
to an earlier disk. It was told its old share, and the shares added up to 1,260 kW of 1,200 (BAK-6).

**Cause.** For a week after a loss, a farm's share is [held to the one that it says it has](a-share-that-both-forgot.md). An old disk has the very bytes of one that was only restarted.

**Fix.** In that week a farm's word counts only if it would know of a lost change. Any other farm is told a share of 0. It would know if:

- it has heard a listing or an outcome since it started, and within a week. After a week of silence its share can have been lowered and given away unheard, which was a second way to the same bug;
- or its disk was written since this loss. The owner now sends every farm a listing that names the loss, so a later restart or [replacement of a replica](a-replacement-after-a-restore.md) costs nothing.
  A disk of release 0.3.0 shows it by its outcome's `lost_before`.

A farm with no share guesses its unmetered hours, and judges its meter, by [the roster's share](a-guess-by-a-withheld-share.md), or until it hears that by the one in `farm.toml`. By 0 it would have told the check of too little load.

In a rerun on three replicas and 12 farms, the old disk's farm had no share, and BAK-6 held. In two more runs, farms that ran through the loss kept their shares through a replaced replica,
a restart of all, a plain restore and an upgrade from 0.3.0. A sound farm that was restarted during the outage had none.

**Cheaper rules** were rejected by argument, and not built.

| rule | why not |
|---|---|
| Believe a disk that has the last outcome before the loss | A share can be given away between two outcomes |
| Give shares back once every farm on the roster has been heard | The share may have gone to a farm that the restored roster lacks |
| Keep a count of saves outside `data`, to tell an old disk | An image of the whole machine has the old count too |

**Cost.** A farm that restarts between its last contact before the loss and its first after it has no share for a week. After a power cut that ends in `lowmere recover` that can be every farm, and so
it is if the replicas were down for a week. While it hears rounds it charges as before. In fallback it doesn't charge, and its battery carries its whole load down to the backup, so may have nothing left for a later peak.
`Hello`, `SiteConfig` and the farm's saved state gain fields at the end, which older programs skip. A farm that still runs 0.3.0 has no share after any restart in that week.

**Test.** `test_a_share_that_was_given_away…` in `tests/enrolment/test_greeting.py`, and those after it. Two tests there wanted the share kept through a restart before the farm had heard of the loss, which is
the same history as this bug's. `test_a_farm_that_only_restarts…` and `test_a_revoked_replica_costs_a_farm_no_share…` now let it hear of the loss first.
