# Two planted bugs that lost their chance to show

Date: 2027-01-10. Area: tests. Test: tests/verify/test_planted_live_bugs.py

**A prying owner.** Its false entries go by a farm's session, and true ones now overtake those. `verify` gave each answer to the last entry that the keeper had heard, of either kind, and so reported three broken promises where there were none. It now pairs an answer only with an entry of its own kind.
With that mended, "a keeper totals seven farms" was no longer caught: the keeper had already answered the true entry, and refused the false one as a repeat. The owner now withholds the true entry in those ticks.

**"A live sum releases room beyond the awards"** ran on a steady load, where the sum frees almost nothing beyond the awards. After the changes to learning, no step passed its award at all. It now runs on a load that falls by two thirds, and 2,396 steps do. The same load with no bug must break nothing.

No assertion changed.

**Second reading, without a run.** Both are as strict: each bug must break the same claims, and each scenario with no bug must break none and still exercise them. The true entry is withheld only in the ticks of seven farms, so the repeated question still meets it.
