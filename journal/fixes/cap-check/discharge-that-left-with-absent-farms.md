# Discharge under the usual cap ended once farms were absent

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_no_sum.py`.

**How it showed.** Found by an independent check of an earlier fix. Forty farms drew 4,800 kW under a usual cap of 4,000. With twelve away, the required discharge fell from 0.33 to 0.

**Cause.** [That fix](a-round-with-no-sum-ended-the-shares.md) kept the last load only under a temporary cap that was no lower than the checked one. So a deeper cut that came and went also lost it.

**Fix.** One rule, which does not ask what kind of cap it is: load that was over the cap that it was checked against stands, as far as the new sum and the absent farms' peaks allow.
Keeping every earlier load was weighed and not built, since a farm that is away for good would then have its reserve ask for discharge under any new cut.

**Tests.** Those on discharge in `tests/limits/test_no_sum.py`.

**Cost.** If the load falls while those farms are away, discharge goes on until their peaks fit or they are back.
