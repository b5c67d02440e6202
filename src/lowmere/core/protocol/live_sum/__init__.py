"""The live sum as pure machines: its messages, the owner's side and a farm's side.

To *deal* an epoch is to name its keepers and each farm's range, and to ask every farm for a new stock of
pads. A report that is late is *carried*: the farm's last one counts in its place. core/secagg/live/ has the
cryptography. Farms and keepers enforce these rules for themselves, whatever the owner asks:

- No pad is used twice. Pads are never saved, and a farm's ticks only rise.
- A keeper answers one challenge for each stock, and answers each tick once.
- It answers only if at least 8 farms, and half of those in the sum, reported in that tick.
- A farm's seeds open only with the range and the noise that it was dealt, so its value can't be magnified.
"""
