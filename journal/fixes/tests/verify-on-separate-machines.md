# `verify` misjudged runs on separate machines

Date: 2027-01-09. Area: tests. Test: `tests/cluster/test_apart.py`.

Both were found by an independent check of the manual's commands.

**Parts that shared `--records` gave "P4 BROKEN" on a sound run.** Each part shipped every history file in the folder, so the director stored them several times over. Each part now has its own folder inside.

**Every promise was "in part".** Such a run records no owners, since their leases can't be timed by one clock, and `verify` took that for a gap in the record. It now names the claims that it can't judge, which are P8's.
It still exits with 5, as it must for any claim that is not judged.

**Test.** `test_parts_that_share_their_records_leave_a_whole_history_in_which_only_owners_go_unjudged` in `tests/cluster/test_apart.py`.

**Cost.** None.
