# A round with no sum released farms from their shares

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_no_sum.py`.

**How it showed.** Found by an independent check of the rounds. A branch of eight farms was capped at 400 kW, and one lost its line. The next round had no sum for the branch, yet the other seven left their shares, and it drew 602 kW.

**Cause.** Every outcome counted as a check of its cap, and one with no sum required no discharge.

**Fix.** The check's state keeps each constraint's last summed load, and the cap that it was checked against (`core/limits/discharge.py`). With no sum, discharge follows from that load and the present cap, so it ends when the cap does.
The limits name the quarter-hours whose cap is lower than the checked one, and farms keep to their shares there.

A sum can also lack the very farms that overfill the cut, as when a whole branch is left out. Their peaks may ask for no discharge, so such a sum does not end the shares either. It never starts them again, but under a temporary cap it keeps the discharge that an earlier sum required. An independent check found that missing.
A feeder of under eight farms never has a sum, and would have kept its shares for good, so there the declared peaks decide under a temporary cap. A lower usual cap ends its shares with the next round, as before.

**Tests.** `tests/limits/test_no_sum.py`, with a seeded one that no such round loosens anything.

**Cost.** Under an unchecked cut, batteries get no awards.
