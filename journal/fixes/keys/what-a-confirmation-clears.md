# What a thief stored outlasted the confirmation

Date: 2027-01-05. Area: keys. Test: `tests/enrolment/test_confirmation.py`.

**How it showed.** A thief set a farm's and a meter's key to the wildcard that simulations use. After `replicas replace --stolen` and `replicas confirm`,
the revoked folder was welcomed as both, and no listing showed anything. By reading, the same held for keys of its own, logins, orders, the tariff and the parameters.
Found by an independent review of 2ad6c1b.

**Cause.** The confirmation covered only settings, rosters and caps, and changed nothing but the replica list.

**Fix.** Every key in `store/layout.py` is now shown and digested, dropped, or proved, in the one write that ends the hold.

| key | after the confirmation |
|---|---|
| settings, feeders, roster, caps, tariff | printed. The digest is now of what is printed. A cap with a hidden, later `announced` is put in force |
| register | Revocations and held shares are printed. Invitations are cancelled. A key stays only with the farm's own claim to it |
| claims | new: the signature by a farm's invitation of its TLS key and mask key, stored on joining and on rotating. No replica can make one |
| meters | all revoked: their secrets pass through a replica, so nothing can prove a key |
| operators | only the confirming login stays, with a new token, since the thief saw the old |
| orders | A pause and `to-share` are printed, and stay: lifting them unasked would be unsafe. The rest is replaced by an order to go back to version 0 |
| head | [its state is dropped](a-thiefs-check-state.md) |
| evidence, versions | `go-back` refuses every earlier version but 0, since its stored policy may be the thief's |
| tip, log, evidence, head, gap | refused if in the future. A bar on rises in shares is cut to its usual week, and [a recovery that never was](a-thiefs-recovery-mark.md) is dropped |
| keys of a feeder that is not listed | deleted when it is added |
| etcd's leases, on any key | [detached](a-thiefs-lease.md) |
| replica-list, digest, votes | signed |
| workers, owners, notice; progress, roll, reports, live; changes | rewritten by running workers; only for show; history |

Printing each farm's fingerprint was turned down, since nobody can check 900 of them. So was a setting that forbids the wildcard: it leaves a planted key.

**Test.** `tests/enrolment/test_confirmation.py`.

**Cost.** After a theft every meter must join again, and every other login be made anew. `KeyChange` has one more field, and the store 370 bytes more for
each farm. A farm that joined under an older version has no claim: the review lists it, and it is shut out unless it rotates its keys first.
