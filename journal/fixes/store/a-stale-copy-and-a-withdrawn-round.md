# A stale copy brought back a round that had been withdrawn

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by reading, before copies became the default, and shown on the model store. A wrong clock opened a round early, a replica copied that and went down, and the others withdrew the round. At its next start it restored the round, and rounds were held.

**Cause.** Any round that the store lacked was taken for a rollback.

**Fix.** A store that has every change in the copy, and a later one, is the later state. A withdrawal is such a change.

**Test.** `test_a_copy_from_before_a_future_round_was_withdrawn_does_not_bring_it_back`, in `tests/store/test_catching_up.py`.

**Cost.** None. A copy that alone holds some history is still kept.
