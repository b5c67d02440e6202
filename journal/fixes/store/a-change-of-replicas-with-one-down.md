# A change of replicas, while one is not signing

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** An independent check stopped one signer of three, and then replaced another replica, or added a fourth. Rounds stopped until that signer was mended, though
a majority was well. If a version had been stored while the replica that was to be replaced was stopped, it never went out.

**Cause.** A newcomer took only a majority of the present list as proof of what the store had held, and only one of those knew. So it refused. The owner, which no longer gives a version up on a
timer, waited for the silent replica, even for a version that the earlier list had already signed.

**Fix.** A newcomer also takes a majority of a list from before it, if that is two or more and one is still listed. That is the rule by which an earlier outcome counts, and no one
key can meet it. If a newcomer refuses all the same, a version that an earlier list has signed is awaited only until the next round, which starts from it.

**Tests.** `test_a_version_and_the_rounds_outlast_one_failed_signer_and_a_change_of_replicas` and the one after it, in `tests/coordinator/test_stored_versions.py`;
`test_a_newcomer_takes_the_word_of_an_earlier_majority_only_if_one_of_it_is_still_listed` in `tests/protocol/test_signer.py`.

**Cost.** Two stolen keys of an earlier list, one of them current, can mislead a newcomer. They could already have a false version named.
