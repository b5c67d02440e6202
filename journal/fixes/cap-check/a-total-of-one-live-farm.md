# In a roll-out, the fleet's saving was the first live farm's (open in part)

Date: 2027-01-10. Area: cap-check. Test: `tests/protocol/test_contributors.py`, `tests/protocol/test_savings.py`.

**Found by** an independent check of privacy. With one farm live and nine in shadow mode, a viewer got 45 ± 5 for "10 farms", and that farm's own status said 48. The summed bids and plans were that farm's too.

**Cause.** A sum needed eight farms with readings. But a farm in shadow mode, or with no battery, adds 0 for its saving, bids and plan.

**Fix.** An update says whether its farm is in shadow mode, and whether it lacks a saving for yesterday. The second matters on the day that the others go live. The saving is asked for only if each section has eight such farms or none, and is kept only if eight of them were in the sum. Where a section has under eight steered batteries, they send no plan, and bid the most that their listings allow.

An even award in place of the sale was not built: it is split over idle batteries too, so the first live farm of ten would get a tenth of the room.

If the first checked farm's tariff had no prices, no saving was kept, and the others sent theirs in every round. Any farm's prices now do.

**Cost.** Such a feeder shows no saving. Its room is shared by battery size, and not by value. A study of nine metered farms with seven batteries, for 120 rounds, saved 763 before and 762 after, with no breach. Larger or tighter feeders in that state were not measured.

**The live sum.** With two meters it is of charging, and so was of those few batteries. A site with no battery, or in shadow mode, now sends no value to it. The keepers' own rule of eight reports does the rest, whatever the owner asks (`tests/privacy/test_sum_of_charging.py`). Under eight steered batteries, two meters that read low or late together are then not found, as on a feeder of under eight farms. That is limit L3, and P5 wins.

**Still open.** Farms that say that they are live and then miss the check leave the replicas a total of fewer, though nobody is shown it. A farm of 0.7.0 counts as live, and sends its own bids.
