# One list of invariants

Date: 2027-01-05. Area: inputs.

**The problem.** Three checks each had a list of their own: `lowmere verify` an enumeration, the seeded schedules sentences
that began "P1:", and the operations check its functions' docstrings. P1, P2 and P4 were written three times, and had drifted.
The schedules recomputed a merge with the very code that they were checking. The operations check asked only whether a version was
still listed, not whether its policy was.

**Options.** Neither of the first two was built.

| | |
|---|---|
| One recorded history for all three | `verify` replays each farm apart, in parallel, with no order between farms. The schedules have one total order, with every store transaction. The operations check has wall times and summaries. One format would lose the schedules' order or invent one for the others |
| All rules in `src/` | The product would carry about 600 lines that only tests run |
| **One list, and shared rules over a few shared events** | Chosen |

`Invariant` lists all 92. Each names the `Events` that it needs, and each check declares those that it records. Tests require that the
schedules and the operations check have a case of every invariant that their events allow. Which invariants rest on the roster or the
caps was a further list, and is now read from the same field. `Rules` has one method for each shared event, and each check translates
its own record into them. What only one check can see is judged there, under a name from the list.

Some rules of P3 and P5 still have two implementations, one from what farms saw and one from the store's order: the sums, the masks
and the keepers' answers. They look at different evidence, and the sums are about to change.

**Old against new, on the same histories.**

| check | histories | result |
|---|---|---|
| schedules | 400 with no bug: 200 plain, 100 hostile, 100 live | neither found a breach |
| schedules | 40 planted bugs, 239 histories | the same verdict on each, at the same event; so each bug is first caught at the same seed |
| `verify` | 64 run folders of `tests/verify`: 39 with a planted bug, 10 more that break an invariant, 15 that break none | the same invariants broken, judged and set aside, and the same notes. None of these runs has a case of `WRONG_CLOCK` |
| operations | the honest record and the 31 doctored ones of its tests | the same |
| operations | one real run: 30 farms, 6,494 calls, 18 faults | neither found a breach |
| operations | that record with one event falsified, 12 times | both caught all 12. For two false policies the new check also says that the version was not kept |

The counts of cases differ: a version's policy is now counted at each sighting, and counted updates by the round. A dispatch under an
older version is now reported as going back, and no longer as running a version that was not saved.

**A wrong guess.** This was expected to save a few hundred lines, and saved none. The three copies of P1, P2 and P4 were short. Most of each
check is about evidence that only it has, and translating a record into events costs what the copy did.

**Audit entries have a type.** The check of a run, a restore and the operations check all decided by an entry's words. An entry now has a
`kind`, a `target` and a `value`. An entry stored before this reads as `other`. The report grouped alarms by their text with the numbers
taken out, and now goes by their kinds. Refusals have no type yet, so they are grouped by whether there was a sum, and whether it fitted.
msgspec's errors are still read, only to reword them: it gives a bad key's path in no other form.
