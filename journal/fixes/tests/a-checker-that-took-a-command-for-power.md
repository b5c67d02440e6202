# The simulator's checker took a battery's command for its power

Date: 2027-01-09. Area: tests. Test: `tests/schedules/whole/test_truth.py`.

**How it showed.** A review of the tests found that seed 71043 failed with a stalled battery, and that the rule on grants was skipped whenever a battery was late.

**Cause.** The bound on a grant had one figure for both.

**Fix.** It takes the true power too, and so judges late batteries as well. Using only the true power failed three sound runs: a late battery's grant follows on from its last command.

**Test.** `tests/schedules/whole/test_truth.py`, whose batteries all stall.
