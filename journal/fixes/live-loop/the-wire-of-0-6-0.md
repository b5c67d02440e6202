# 0.6.0's wire is gone

Date: 2027-01-10. Area: live sum. Test: `tests/coordinator/test_greeting_checks.py`.

**How it showed.** An independent check of privacy found that one farm's false `Hello` switched its feeder between two live sums, and forced deals on all the others without limit. In a model, a farm of 0.6.0 with unproved solar also lifted an export cap.

**Cause.** Replicas ran a second live sum, and a second wire for ticks, for 0.6.0's farms.

**Fix.** Both are deleted. A greeting from a release before 0.7.0 is refused with advice to upgrade, and the farm is listed with the fault `format`. It is in no sum, and is reserved for as any absent farm is.

**Cost.** A co-op on 0.6.0 upgrades through 0.7.0, or has no rounds until eight farms of a feeder are done.
