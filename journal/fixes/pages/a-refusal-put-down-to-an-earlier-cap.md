# A refusal under a new cap was put down to the earlier one

Date: 2027-01-09. Area: pages. Test: `tests/page/test_standing.py`.

**How it showed.** On an overloaded machine, the browser test of a simulation timed out. Four rounds after a cap of 50 kW was set, the page still said "refused, but under a higher cap than the one in force", and gave no reason.

**Cause.** The page and `status` took "the cap in force is unchecked" to mean that the round had a higher one. A round also leaves its own cap unchecked if it has no sum, or if absent farms' load overfills the cap.
The second depends on the time of day, so the test passed only once its simulation had got beyond the morning's peak.

**Fix.** Only a published round is put down to an earlier cap. A refusal gives its reason, and says that the cap in force is unchecked.

**Test.** `test_a_refusal_under_a_new_cap_keeps_its_reason_and_is_not_put_down_to_an_earlier_cap` in `tests/page/test_standing.py`.

**Cost.** None.
