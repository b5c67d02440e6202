# A new replica went on with an old copy of its disk

Date: 2027-01-09. Area: store. Test: `tests/store/test_founding.py`.

**How it showed.** `test_a_copy_that_is_put_back_under_a_running_member_does_not_resume` failed once, on a busy machine. A copy was put back under a replica in the first second of its cluster. The replica was stopped cleanly, and at its next start it ran etcd on that copy, which lacked three confirmed writes.

**Cause.** A supervisor holds its log's folder open, to tell if it is replaced. A founder has no log at first, so each look tried again, just before asking etcd whether it votes. etcd could make its log and win the election while it was being asked. Until the next look, the replica then counted as a voter with no folder held, and would vouch for any disk.

**Fix.** etcd is asked only once the folder is held.

**Test.** `test_a_founder_votes_only_once_it_can_tell_that_its_log_is_replaced`, in `tests/store/test_founding.py`.

**Cost.** A founder or a new member may show as voting one look later.
