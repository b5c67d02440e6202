# A restore turned a proved breach into "possibly"

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_standing_records.py`.

**How it showed.** In an independent check of the operator's tools, yesterday's backup held a fast clock's record, which the true one had since replaced. After a plain restore the proof had the misdated one again. The same could bring back a `no` that a meter's fault had withdrawn.

**Cause.** A restore puts a day's older value back beside the newer. Readers then went by the seconds covered alone, and writers by another rule.

**Fix.** Both use `standing`: see [the decision](../../decisions/which-record-stands.md). A restore still only adds.

**Cost.** None.
