# A vote under a made-up key crashed every signer

Date: 2027-01-05. Area: keys. Test: `tests/protocol/test_signer.py`.

**How it showed.** An independent check copied a stored vote, as a thief with one replica's keys could, and gave it a key of five bytes. At the next round each signer raised
`ValueError`, which ends its process, and so its signing for every feeder (P7).

**Cause.** [To hear an earlier list](../store/a-change-of-replicas-with-one-down.md), a signer had stopped leaving out unlisted keys before it checked their signatures.

**Fix.** It checks only keys that are in its own list or in one of those earlier ones, all of which the co-op has signed.

**Test.** `test_a_vote_under_a_key_that_was_never_listed_stops_no_signer`, in `tests/protocol/test_signer.py`.

**Cost.** None.
