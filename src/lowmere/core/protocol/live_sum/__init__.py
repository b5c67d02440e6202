"""The live sum as pure machines: its messages, the owner's side and a farm's side.

To *deal* an epoch is to name its keepers and each farm's range, and to ask every farm for a new stock of
pads. A report that is late is *carried*: the farm's last one counts in its place. core/secagg/live/ has the
cryptography.

    owner.py    tick.py and presence.py time the ticks; deals.py says when to deal; takeover.py and record.py
                go on from the last owner; epoch.py, with stocks.py and keepers.py, checks and sums
    farm.py     reporter.py masks its values; keeping.py is its work as a keeper

Farms and keepers enforce these rules for themselves, whatever the owner asks:

- No pad is used twice. Pads are never saved, and a farm's ticks only rise.
- A keeper answers one challenge for each stock, and one entry for each tick.
- It answers only if at least 8 farms, and half of those in the sum, reported in that tick.
- A farm's seeds open only with the range and the noise that it was dealt, so its value can't be magnified.
"""
