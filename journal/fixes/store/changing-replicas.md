# Changing the replicas

Date: 2027-01-04. Area: store.

**Problem.** The [start gate](../../decisions/start-gate.md) rested on a fixed list of 1, 3 or 5 replicas: the voters are all of
them or all but one, and with no quorum all must answer and exactly a majority starts. A list that changes can be
known to some replicas and not to others, and an old disk remembers a smaller cluster with a smaller quorum.

## Choices

These were settled by argument. The options turned down were not built.

- **The list (the lineup) is in the store, not in the configs.** With new configs and a rolling restart, a
  restarted replica would take both newcomers for stuck members, hold seats for them, and lose the quorum. Each
  supervisor saves the newest lineup that it hears of beside its config, where an old data folder can't undo it.
- **One at a time, through 2 and 4.** A newcomer is then just the one replica outside the voters, and joins by the
  code that every restart uses. It is admitted only while all the others vote. The change moves the key that guards
  departures, so an addition and a departure can't rest on the same view.
- **A newcomer must already be running.** Otherwise one that was never installed would hold up every later restart.
- **It joins only once all the others have saved the lineup.** So even if two of five are rolled back whole, one of
  the first three still knows that there are more to ask.
- **With no quorum, the best log's own voters decide how many start.** A majority of four replicas is three, but if
  only three vote, two of those could elect without the best log. A lagging disk that would settle for fewer is not
  started. Among four, no seat is held for an absent replica: the quorum would be three, with two running.
- **A move is a rejoin.** The lineup remembers former addresses, so the new machine finds the old member under its
  own name and removes it. The old machine, if it returns, finds itself outside the lineup.
- **Later replicas have no mark and no founding file**, and do nothing until a peer has told them the lineup.

## What is not safe

The first replica, rolled back whole (config folder too) to when it was alone, can't know to ask anyone. I first
meant only to document that, but it would have run a second cluster for good, and looked healthy. Now the others
tell it twice a second, and a lone replica listens for 3 s before it starts. Cut off from them, it still runs alone
until they reach it, and what it confirms meanwhile is lost. A test shows both cases.

Two replicas tolerate no failure. A lost disk then needs `lowmere recover`.

## Measured

On one shared machine, with real etcd and a writer on every replica. A throwaway driver over
`tests/store/cluster.py` grew clusters from 1 or 3 to 5, sometimes moving a replica and starting its old machine
too. Within 1.2 s of each change it killed one replica, the newcomer or all, and from four replicas on it sometimes
put back an old disk.

| version of the gate | episodes | healed by themselves |
|---|---|---|
| first | 60, and 30 on other seeds | 59, and 30 |
| a log as advanced as the best may always start | 60 | 59 |
| a half-promoted second or fourth voter may start | 60 | 60 |

No episode that healed lost a confirmed write (about 304,000 in all). The two that did not were both all killed
within moments of a fourth voter's promotion, and waited for the operator. I had seen that window and thought it
too narrow to matter. After each fix I started the stuck disks again, and they formed a quorum. The window is
smaller, not gone: if in it too many logs also lag the best, the gate still asks for `lowmere recover`.

Planted bugs: not saving the lineup, and not moving the departures' key, each failed the test with real processes
that was tried. Starting a disk from a smaller cluster failed only the gate's own test, since in the others that
disk ranks too low to be chosen.

## Formats

- The stored settings refused unknown fields, so the first new setting would have stopped every older replica in
  mid-upgrade. The test that adds a field to every struct found it.
- A farm took a later format in its saved state for damage, and would have overwritten it. Raising from `load` broke
  the fuzz test, which requires that no file makes it raise. So the check is made once, before the controller starts.
- No upgrade between two real releases has been run, since there is only one. The units pass `systemd-analyze
  verify` and `security`, but were not run under systemd.
