# Signers repeat the inequality

Date: 2027-01-08. Area: store.

**Problem.** A replica signed any stored outcome that was the only one of its round. A thief with one replica's keys, or a bug in an owner, could store
wide-open limits beside innocent evidence, or beside none, and the other two signed them.

**Built.** Each signer reads the round's evidence with the head. It signs only if the evidence is of these limits, its terms fit under the cap wherever charging
is allowed, and they count all that the fallback allowance lets the batteries take. A version must also have a sum, and fit in every slot.
The evidence comes in the read that the signer already made, unless it missed the last round. None of the 632 honest checks in `tests/limits` was refused, 266 of them refusals.

**What it doesn't stop.** A thief can invent terms that fit. `test_a_version_whose_sum_was_invented_is_not_signed` does, and is expected to fail.
The lie is then in the stored evidence, where `lowmere why` shows it, unless the thief rewrites that too. These were argued, and not built:

| option | why not |
|---|---|
| Repeat the whole check, from the stored sum, roster and state | The thief writes those three as well. It would cost every replica the owner's work, and a version that was stored just before an upgrade would be judged by other arithmetic |
| Keepers sign their totals | I expected this to fix the sum. But the sum is the keepers' totals *plus the masked sum*, which only the owner holds, and to which it can add anything |
| Farms sign their masked shares, and each signer adds them again | It fixes the sum, for 40 MB to every replica in a round of 900 farms. The thief then raises the cap, or calls farms absent with no peaks |
| The co-op also signs rosters and caps | Its key is offline, and emergency caps come through the API. A thief could still withhold a new cap |
| A majority signs each live signal | It is needed as well, since an owner releases the awards alone. Signers would have only the owner's word for the reading |

It takes all of the last three, and signed readings, to leave a thief nothing. That is Byzantine agreement on every input, which three replicas can't give while one may be down.
So a replica that cheats stays outside the fault model until it is revoked.
