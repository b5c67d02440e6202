# What stays open in the store and its replicas

Date: 2027-01-09. Area: store. Test: `tests/store/test_unattended_restarts.py`.

Each was on the project's own record, and an independent review listed it as a bug. Each has a test that is expected to fail.
An earlier version of this page called two more impossible, and was wrong: [a failing etcd](the-longest-log-on-a-failing-etcd.md) and [a leaving voter](a-lost-log-while-another-left.md).

## No fix is possible

**After a power cut, two of three wait for the third.** I tried the narrowest rule on real members: two start if their logs end at the same entry. After a power cut it lost nothing.
Then I copied one disk, killed another replica, confirmed five writes, and put the copy back. The same rule lost all five. The two logs are the same in both cases, byte for byte, as the last test of
`tests/store/test_unattended_restarts.py` shows. So no rule that reads those disks is safe, and the default copy is on the same disk.
An `outside_copy` is not, but it can't show a disk to be current: it lacks the last 5 s of rounds, and a change is confirmed without a copy that is failing. It would have to be written before every answer, and a share's outage would then stop the rounds.

**Every machine boots with the same wrong time.** That is the same, in every message, as a real outage of that length.

**A thief's altered etcd forks a version.** Two majorities of three share only the thief, and each honest signer sees a sound history. Quorums that share two replicas are all three, or four of five, and then a minority's crash stops the rounds.
Naming one pair for each round in advance stops the fork, but loses two rounds in three while a replica is down.

## A fix is possible, and costs more than the bug

None of these fixes was built, unless it says so.

| bug | what a fix takes |
|---|---|
| A cheating owner has an invented sum signed | Every signer adds up farms' signed shares. The thief could still have a false cap signed, as [was tried](../../decisions/what-a-cheating-replica-keeps.md), and it sends the live signal alone |
| A token that is sent unbound works at every replica | Refusing it breaks every program that follows the released manual's `curl`. It also saves no token that was sent, since a thief can bind that. Refusing only after a theft breaks those programs in the middle of the recovery |
| A farm's old keys are put back before another replica saw the rotation | A thief that owns the feeder need never store the rotation, so no replica can know of it. The farm would have to show its new keys to most replicas before it calls them rotated: a new message. It shows them at its next connection, and that ends the old keys |
| etcd's ports have no flood limits | I held 3,000 silent connections to each. The peer port had closed them within 30 s. The client port kept all, in 33 MB, and writes went on. A proxy of our own would add a hop to every read, and a port |
| [Two voters hold different writes](two-voters-that-differ.md) | Replaying the log needs the database from before the difference, which is compacted within a minute. Both copies hold every audited change, but a receipt may be in only one. So choosing for the operator could lose it |
| [One of two survivors is hours slow](../clocks/two-clocks-that-differ.md) | Farms sign the time, and signers count those. Without that, the slow signer sees just what a thief's round from the future looks like |
| Rounds stop in an upgrade | Replicas run the earlier release's check too |

[Waiting for slow copies with no limit](copies-that-lagged.md) was tried. [A cold start on a narrow link](a-cold-start-on-a-narrow-link.md) and [a proof on revoked keys](../keys/a-proof-on-revoked-keys.md) have their own entries.
