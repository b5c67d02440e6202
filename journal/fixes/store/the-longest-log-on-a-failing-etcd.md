# The store waited for a person if the longest log could not lead

Date: 2027-01-09. Area: store. Test: `tests/store/test_unattended_restarts.py`.

**How it showed.** It was on the project's own record, and an independent review listed it as a bug. All replicas answered after a power cut, but the most advanced log was on an etcd that kept failing. Or it was that of a fourth voter, which alone knew of its promotion.

**Cause.** Only a leader could pass a log on. I had argued that no fix was possible, since that log may alone hold a confirmed write. But its supervisor can read it.

**Fix.** When the restart would otherwise wait, stopped voters fetch the end of that log from its supervisor, and append it as Raft would. The usual rules then start a majority.
They append only from the first entry that differs: writing a shared one again drops all after it, until the write has ended.

**Test.** Two in `tests/store/test_unattended_restarts.py`, with real members; in one, 50 confirmed writes are only in the failing member's log. `test_log_copy.py` cuts the copy short at every record.

**Cost.** One more request between supervisors. No format changes.

**Left.** A log that ends before the best one's last snapshot, taken every 5,000 entries, can't be extended. The store then waits as before.
