# A new owner with no readings left the last owner's signal in force

Date: 2027-01-06. Area: live-loop.

**How it showed.** Found by an independent check. Both meters stopped, and the owner was killed before it had withdrawn its signal. 34 s after the meters
stopped, all 12 farms were still on their bold limits (SIG-3). The signal then lapsed by itself, as SIG-1 promises.

**Cause.** An owner withdrew only a signal that it had sent itself.

**Fix.** A new owner that has had nothing to steer by for 12 s, after which any meter counts as silent, withdraws the signal that it took over.
It counts from its own first tick. Meters need time to find it, and counting from the last owner's last reading could stop bold charging at a sound change of owner.

**Cost.** None in a sound change of owner. After a change that takes over about 10 s, the signal still lapses before it is withdrawn.

**Test.** `test_a_new_owner_that_hears_no_meter_withdraws_the_last_owners_signal` in `tests/live_loop/test_what_an_owner_inherits.py`.
