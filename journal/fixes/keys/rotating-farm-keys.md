# Rotating farms' keys, and what one replica can leave at a farm

Date: 2027-01-05. Area: keys. Test: `tests/enrolment/test_stolen_replica.py`.

## The problem

A farm's TLS key and mask key lasted for ever: a renewal kept them, and new ones needed a token and a visit. Every replica holds the
farms' authority, and after P7 no single replica's word may lock a farm out.

## Who says that a rotation has happened

| option | a lost answer | a hostile replica | a restore from an older backup |
|---|---|---|---|
| the farm asks, the replica stores the new keys and says so, the farm deletes the old | needs pending keys on disk, and a retry | says so without storing them, and the farm is locked out | locks the farm out |
| the register holds the old and the next keys, until the next are used | harmless; two writes | as above | as above |
| the invitation's key signs a numbered card | harmless | harmless | harmless, but a thief of the old folder can sign the next number, so old keys are never refused |
| **each TLS key signs its successor, and every `Hello` carries the chain** | there is no answer to lose | can only delay it | the farm brings the register forward |

The last was built; the others were only reasoned about. The certificate for the new key is fetched first, and that changes nothing anywhere,
since the register and not the authority decides who gets in. One file on the farm's disk is then the moment of change.

The chain has to end somewhere. It holds 128 changes, and a farm obeys at most four requests in 30 days, so an owner that asks and never stores
needs over two years to push the registered key off it. Having the operator sign each request would close that too, but would take the offline key for a routine job.

The farm now keeps its invitation's private key, to sign each new card. A chain of cards instead would grow what every keeper must verify.
The cost: a thief of the old folder can still sign cards for that farm. Honest replicas refuse them, and cheating ones could already show the old card.

## Keys that change in the middle of a check

Seeds are wrapped between two cards. A farm waits for the round's outcome before it changes keys, but a crash or a race can defeat that. So the owner also
turns a changed card away from the seal to the decision. With that rule taken out, the test in which 11 of 12 farms change keys just after their draws
named honest farms as suspects; with it, none.

The owner stores all the rotations that are waiting in one write, since a feeder's register is one value. This was run with 12 farms, and not at 900.

## Certificates from a hostile replica

The register pins each farm's and meter's key, so a certificate from a stolen folder gets through the handshake and no further. That was already so.
A separate authority for each replica was rejected: revoking one would void the certificates that it gave to honest farms, and a farm that was cut off could not renew.

The hole was in the other direction. A farm installed any "renewed" certificate with its name and key that was valid at that moment: one that lasted a minute,
or that a stranger had signed, locked it out until a visit. It now checks the signature, the life, and every other byte against the certificate that it holds.
The authority's certificate comes with the answer, and is matched to the key identifier in the farm's own, so nothing more had to be pinned at joining.

## The attack with one replica's folder

`tests/enrolment/test_stolen_replica.py` runs three replicas and 12 whole farm programs, with 2 s rounds. The thief has a copy of one folder. It serves farms, and writes
to the store just ahead of the true owner. It did get majorities for outcomes of its own, but never two policies for one version. Three things outlasted it:

| what the thief did | what stayed | found by | now |
|---|---|---|---|
| stored an outcome with the present start and the round number 2^31-1 | honest replicas signed it, and then nothing else | reading, then a test | they compare rounds by their starts |
| listed a share of 1,000,000 kW, and the farm then restarted | it assumed that load for unmetered times, and every round was refused, even after the revocation | running the test | a revocation resets the assumption |
| welcomed a farm with a patience of a nanosecond or a day, and 1,000 addresses | no handshake finished, or none was tried; the true addresses were gone | reading, then tests | patience is bounded, and addresses are added to, up to 8 (with 16, a farm took about half a minute to find a replica) |

A wrong turn: the first version of the far-future test passed because the thief's write lacked the digest that signers go by, so nothing was signed.
It now goes on until it has a majority.
