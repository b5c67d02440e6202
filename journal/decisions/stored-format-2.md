# Stored format 2: one version for each type, converted at read

Date: 2027-01-08. Area: store.

## The problem

The closed loop changed the policy, the limits, the evidence, the check's state and a farm's bids. All that 0.4.1 stored had to open
whole. Until then there had been one format byte for everything, and it had never been raised. Three things made that hard:

- Signatures and digests are taken over `codec.encode`, format byte included. Attestations, key changes and the head's digest are
  encoded again by whoever checks them.
- A refused round carries the active version's policy into a new outcome. Signers compare its digest with the one on their disks.
- An old allowance is in another unit: kW above a baseline for each kWh claimed, and not kW of charging for each kWh of battery.

## Options

| option | outcome |
|---|---|
| Raise the one byte for everything | Not built. Every stored attestation and key change would fail its check, and supervisors of two releases could not speak, so a rolling upgrade would lose the store's quorum |
| Keep stored names, and skip unknown fields | Not enough. The old state's `highest_kw` was an array by slot, and the new one's is a figure by farm, so the first new round would have crashed on every upgraded feeder. Real data from 0.4.1 showed this; generated samples had not. An older replica would also drop new fields |
| Rewrite the store once, at the upgrade | Not built. Signed bodies can't be rewritten, and backups and farms' disks need a reader anyway |
| **A version for each type, converted at read** | Chosen. Unchanged types keep their bytes. An older release refuses a changed one |

## What a conversion keeps

- **A policy** keeps its parameters, and its original bytes in `format_1`. Its digest is of those bytes only while they still convert to that
  very policy, so no other policy can borrow a digest. Its allowance is open, like version 0's: each new outcome's limits set it. A closed one
  would have left a paused feeder with no fallback allowance.
- **An outcome** allows no charging. Carrying its fallback allowance over looked sound, since the rule is nearly the same. But a farm that
  has just been restarted runs no version until it hears one, so it would have gained less than a round.
- **Evidence** keeps its old terms, labels and price ladder, so `why` says what it said. The 14 rounds in `tests/upgrade/0.4.1` are compared field by field.
- **A round under way** keeps its updates and its attempts' numbers, and is merged again. Its old peaks are dropped, since they would count as a
  declaration with no highest peak.

## What it costs

A replica of 0.4.1 can't sign a new round, so `replicas list --wait` fails between the first upgrade and the last. Holding new replicas to the old
format until all were upgraded would have needed the whole old check. The changelog has the step.

A co-op of three replicas and nine farms was made with 0.4.1 and upgraded one replica at a time, twice. Rounds went on afterwards, old rounds read
the same, `go-back` took an old version, and the old backup was restored onto empty disks. The first run found that old commands could not read the
new status, since it lacked `firm_room_kw`. That figure still means something, so it was put back.
