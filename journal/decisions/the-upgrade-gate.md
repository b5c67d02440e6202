# One key says that every replica is upgraded

Date: 2027-01-10. Area: store. Test: `tests/upgrade/test_gate.py`.

**The problem.** Replicas upgrade one at a time, so a new one may store nothing that 0.6.0 must read and can't. Raising the format of `Opened` had stopped rounds in an upgrade,
so it had gained `export_cap_kw` with no new format, and an earlier release would have dropped that field unseen.

| option | why not |
|---|---|
| The operator runs a command to finish the upgrade | One more step to forget, and nothing would check it |
| Go by the version that each supervisor reports | It is not in the store, so no write can depend on it. Two builds with different formats can share a version |
| Note once, for each replica, that it has run the new release | A replica that was rolled back since would still count |
| **Go by the heartbeats that are changing now** | chosen |

A heartbeat names the generation of its software. A worker writes `upgraded` once it sees every listed replica beat with this one, if the list is unchanged. Founding writes it too, backups hold it, and no restore deletes it.

**A rollback afterwards.** Heartbeats then get a format that 0.6.0 refuses. Its workers read them with their first beat, and its API reads them before any change. New workers give its heartbeats no feeder.

**With real programs.** 7c100eed founded three replicas with 12 feeders, and they were upgraded in turn. After each, a cap on every feeder went through every replica's API, and every owner took it.
`status` named b and c, then c, then none. Then b was rolled back. Its worker stopped with "upgrade it", its API refused a cap with a 400, `status` named it, and the others went on. No farm was connected.

**Left.** An old worker that starts in the half second in which the gate opens can take a feeder before it stops. Another then takes that back.
