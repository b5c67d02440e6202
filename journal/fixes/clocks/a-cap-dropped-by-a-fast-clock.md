# A change under replicas' fast clocks dropped a cap that was in force

Date: 2027-01-09. Area: clocks. Test: `tests/coordinator/test_changes_under_a_fast_clock.py`.

**How it showed.** Found by an independent check under load. Every replica's clock was 45 minutes fast, and `status` said that no farm agreed. `caps add` was confirmed all the same.
It deleted a cap that had half an hour to run, and the new one began 45 minutes late.

**Cause.** A change was refused only if the clock was two rounds from the last round, which is two hours by default. Tests had rounds of seconds.

**Fix.** Each owner notes in the store whether most of its farms' clocks agree with its own. Changes that go by the time are refused while some feeder's farms disagree and none's agree.
With no farms to ask, they are refused while every owner holds its rounds for the clock. That covers OpenADR's events and invitations too, which pass the same check.

A second check got past that in two ways: with a `confirm-clock` from before the jump, and with seven farms in touch where I had asked for eight.
So a confirmation outweighs the farms for only 14 minutes, in which each tells its time again, and three farms can dispute the clock. The operator's caps also stay stored for a day after their end, so that an error that nothing shows deletes none.

**Test.** `tests/coordinator/test_changes_under_a_fast_clock.py`.

**Cost.** If it is most farms of every feeder that are wrong, the operator must run `lowmere confirm-clock` just before setting a cap, and OpenADR's events wait likewise. So it is for up to ten minutes after most farms' clocks were set, since a farm tells its time only that often. The error says so. `pause` and `to-share` need no clock.

**Left.** If the replicas boot with a fast clock while under three farms of each feeder are in touch, a cap that is set "from now" starts late by that error. The command prints its start. That test is expected to fail.
Nothing in the cluster can tell then. The caller's clock could, but a laptop with a wrong time would keep an emergency cap from being set, so that was not built.
