# What a cheating replica can still do, with relays

Date: 2027-01-08. Area: store.

Two tests are expected to fail: [an invented sum is signed](signers-repeat-the-inequality.md), and [replicas pick the keepers](../fixes/cap-check/who-picks-the-keepers.md).
The masked shares have since moved from the owner to relays on every replica, so we looked again. Neither has a fix left, and both are limits: a replica that cheats
is outside the fault model until it is revoked.

## An invented sum

I expected that signers could now add up signed partial sums and keepers' totals, for about 10 KB. They could, and it would prove nothing.

| option | result |
|---|---|
| Relays sign their partial sums, and keepers their totals | The thief has a relay too, and its part is masked, so any value is plausible. **Tried:** a relay took 100 kW off each value of its part, on a feeder of 600 kW. Every proof held, nobody was named, and the round published |
| The relay is bound by its own sketches | That binds it to an honest owner's challenge. Here the thief draws the challenge, and writes both |
| Farms sign their shares, and each signer adds them again | It would fix the sum: 7.7 MB and 87 ms of signatures (measured) for each signer at 900 farms, and eleven times that at 10,000. A signed linear hash of each share would save most of the bytes, and none of the signatures |
| Any of those | A thief needs no false sum. **Tried:** an outcome with a wide-open allowance, the true sum, and ten times the cap was signed by both honest replicas. They must sign it, since an operator's rise in the cap looks the same in the store. Dropping farms from the roster would do as well |

So the third would make the test pass, slow every round, and take nothing from the thief, who also sends the live signal alone. Closing that takes the co-op's offline key on every cap and roster, and a majority on every signal.

## The choice of keepers

Relays change nothing here, since all replicas cheat together in this attack, and a farm hears from nobody else. Three more options were argued:

| option | why not |
|---|---|
| A farm refuses keepers that differ much from its last | Replicas change one a round. An honest outage changes many at once |
| A farm picks one keeper for itself | It picks from the cards that replicas show it. Nearly every farm would be a keeper, and the loss of any would void the sum |
| A fourth group, on the co-op's own machines, named in each token | It holds only if those machines are not the replicas' operator's, who is the attacker here. No sum opens while they are away, the live one included |

The attack needs three farms' keys as well as the replicas'. With the replicas' alone, an owner already reads a farm's live draw, by dealing the others ranges of no width.
