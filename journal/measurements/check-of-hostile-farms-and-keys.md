# An independent check of hostile farms and stolen keys

Date: 2027-01-05. Area: keys.

The checker wrote none of the code. It listed what P1, P5, P7 and the documents promise, read the code for ways round each, and tried them.
Everything ran on one machine that others were using. It began at 5953043, and took in the others' fixes up to f14ead8. Its own are 36abf23 and aad4a2a.

## Promises, and what was seen

| promise | how it was tried | result |
|---|---|---|
| a current replica's keys can't fork a version | three real replicas and real farms; outcomes written to the store with a false round number or start | **broken, and fixed**: see below |
| a revoked folder gets nothing | three real replicas, one removed; farms' certificates made with its copy of their authority: no name, a host name that is not UTF-8, RSA and Ed25519 keys, an honest farm's name | it got in as nobody. But **the first two each ended the worker; fixed** |
| nothing of it stays in force at a farm | a false listing, a boot, then the new list | broken: the false share stood in for missing readings. Another's fix landed first |
| etcd shuts it out; rotation | the existing cluster tests of revocation, signatures, rotation and a stolen replica | kept. Three could not pass, since they used a field and a message that the proved sum had changed; their claims are unchanged |
| one farm or keeper has no round refused, moves no sum, and gets nobody named | the machines alone, on 9 to 20 farms, with answers in random order and a new cheat at each attempt: 432 rounds, and 216 with an honest keeper silent too | kept |
| two keepers of a group get nobody named | the same: 180 rounds | kept |
| or barred | both lie about the same two farms, for 12 rounds | **those two were left out of all 12.** Not fixed: see [range proofs](../../docs/range-proofs.md#what-is-left) |

## The fork

Replicas know no timetable, so they order outcomes by their starts. A thief stored an outcome with a used round and version number, another policy, and
a later start. The others signed it. No farm would take that one. But the thief then stored a refusal, with a true round and start, that named it as its basis.
The others signed that too, on the real cluster, and in the model a farm acknowledged it. An owner also took the false outcome from a farm, as a version that the store had lost.

| option | |
|---|---|
| order outcomes by round number | one false number stopped all signing, which is why starts are used |
| give signers the store's timetable | the thief can rewrite it |
| **the basis must be on the refusal's timetable**, which farms check | chosen. Owners check a basis against their own |

Starts 2 ms apart used to count as different rounds, and a farm allows 1 ms either way, so that rule alone left a gap. They must now be half a round apart.
A thief who writes a false start late in a round can so have the next one go unsigned, but it can stop rounds anyway.

## Runs

`lowmere simulate`, 40 farms and 48 rounds each, with late, repeated and stale messages and reconnections. Each record was held to the promises by `lowmere verify` and an outside scorer.
The last three had 4 `spoil` events (one farm sends garbage for 44 rounds, four understate, four overstate, one gives false peaks) and 11 faults of
replicas: kills, pauses, a cut, an empty disk and an old one, most in the middle of the check.

| code | | published | result |
|---|---|---|---|
| 5953043 | 3 replicas; kills and cut-off farms, and no `spoil`, by the checker's mistake | 48 | no promise broken, no breach |
| 5953043 | 3 replicas | 47 | the same. The farms that sent false draws were named from their first round, and no other |
| with 36abf23 | 5 replicas, and a meter | 47 | no promise broken, no breach |
| with aad4a2a | 3 replicas | 47 | the same |

In the second run, the refused round was the one in which every replica was killed.

## Left, and now in security.md

- A revoked key and a current one make a majority of the older list, and honest signers accepted such a basis (tried on the signer's rule alone).
- A revoked folder can make any number of farms' keys, so no limit bounds its connections, and it can have the log blame an honest farm (by reading; no flood was run).

Not tried: 900 farms, separate machines, and any attack on P5 beyond the claims that `lowmere verify` checks.
