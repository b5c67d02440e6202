# Replicas that were rolled back forgot the outcome that they had just sent

Date: 2027-01-09. Area: store. Test: `tests/store/test_copied_versions.py`.

**How it showed.** Found by independent checks of the rounds. A lone replica crashed 0.3 s after version 6, and came back on an old disk. `status` showed version 5, and round 6 was unknown for good.
Three that were rolled back together did the same. A refused round was run again, with another outcome.

**Cause.** Only changes waited for the copy. Rounds reached it up to 5 s late.

**Fix.** The vote that completes a majority is first stored where only the copies read it. It takes its place once most copies hold it, so any quorum that comes back has the outcome and its signatures.
An earlier vote is stored only if no other has come since the signer looked, or two could make a majority unseen. A store that has an outcome without its votes now counts as behind a copy that has both. Meanwhile `rounds` calls even a refusal waiting.

A lone replica waits for as long as its copy fails. Several go on without the copies that are failing, and after 20 s or a round without any: their own disks hold the outcome, and a share's outage must not stop them.

| tried | what went wrong |
|---|---|
| Wait after the vote | The vote is what publishes |
| Copy the outcome alone | A restored signer can't tell that it may sign that |
| Keep the old disk's digest | The signer put a refusal in place of its restored vote |
| Wait for eight feeders at a time | 110 feeders with rounds of 10 s never caught up. Now all share a write |
| Count every replica whose copy was not failing | With one dead and another's copy failing, each outcome waited the full time. Only its signers count now, or one other if theirs all fail |
| Store the waiting vote again after each wait | A lone copy that was slower than a round never caught up |
| Only a lone replica waits, only for versions, and not if its copy fails | Each exception lost an outcome |

**Test.** `tests/store/test_copied_versions.py`, and `test_replicas_that_are_rolled_back_just_after_a_round_still_have_that_round` in `tests/deployment/test_outside_copy.py`.
The test that was expected to fail held back the first of three votes, which publishes nothing. It now holds back the second.

**Cost.** Every outcome waits for [a write of the copies](a-copy-that-read-the-whole-store.md). A lone replica's rounds stop while its copy fails.

**Left.** Where no copy could be written, a rollback of every replica still loses what came since.
