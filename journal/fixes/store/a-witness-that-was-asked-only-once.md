# A witness was asked only once while another hung

Date: 2027-01-05. Area: store. Test: `tests/store/test_witness.py`.

**How it showed.** One read of 576 failed while one of three members was paused, in a check of [the second voter for each read](a-second-voter-for-each-read.md).
Found by an independent check.

**Cause.** Witnesses were asked again only once all had answered or timed out. A paused one takes the whole deadline, so one passing error of the other failed the read.
That is shown on a model. That it is what failed the one real read is likely, but not proven: an election fails reads too.

**Fix** (`store/witness.py`). One that failed is asked again after 0.1 s, while the requests to the others go on.

**Test.** `test_a_witness_that_failed_is_asked_again_while_another_hangs` in `tests/store/test_witness.py`.

**Cost.** While one witness is down and the other is slow, a read makes two more small requests every 0.1 s.
