# Holding all charging after a theft

Date: 2027-01-05. Area: keys. Test: `tests/enrolment/test_charging_hold.py`.

**Problem.** An independent check wrote one roster to the store with a stolen replica's folder. Three rounds after `replicas replace --stolen`, nine farms drew
630 kW under a true cap of 360. Each drew 70 kW on a 60 kW connection, and went by a backup of 0, not 30 kWh.

## The fuse and the backup

A farm keeps to the stricter of `farm.toml` and the listing. Two things were not obvious.

- A driver turns a percentage into kWh by the listed battery. So a listing of twice the battery would halve the real backup, with `backup_kwh` untouched.
  The installed backup therefore grows with the listed battery.
- The farm's range in the secure sum is still the listed connection. With the installed one, a farm whose listing had rightly been raised would have its load
  clipped, and nobody would reserve for the rest.

## Where the hold is kept

The options turned down were argued, and not built.

| option | why not |
|---|---|
| an order in the store, like `pause` | The thief can write the store until every etcd has restarted, a restore can lose it, and a replacement without a quorum can't store it. Farms would also go on with the thief's last outcome until the next |
| the farm holds whenever a key leaves the list | Every routine replacement would stop charging |
| the operator signs every cap and roster | Each daily change would need the cluster key |
| **a time in the replica list** | Chosen. Only the operator can sign the list, it only moves forward, and replicas and farms keep it outside their data folders. It is the same message that revokes the keys, so no farm has one without the other |

The confirmation is the next list, and holds a time and not a flag: the outcome that a farm has just then may have been checked under the false cap. The time is the start of
a round later than any in the store, since a thief can store a round before it begins. The cost is up to 64 minutes more without charging, and one more restart of each etcd.

The command prints every stored field, sends back their digest, and the store compares their revisions in the write that records it. It speaks only to listed keys, since
a revoked certificate is still valid for other commands, and whoever is handed the new list can end the hold.

`tests/enrolment/test_charging_hold.py` repeats the attack on three real replicas, with a restore, a new owner and a reboot of every farm during the hold.
