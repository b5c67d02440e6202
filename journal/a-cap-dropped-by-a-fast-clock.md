# A change under replicas' fast clocks dropped a cap that was in force

**How it showed.** Found by an independent check under load. Every replica's clock was 45 minutes fast, and `status` said that no farm agreed. `caps add` was confirmed all the same.
It deleted a cap that had half an hour to run, and the new one began 45 minutes late.

**Cause.** A change was refused only if the clock was two rounds from the last round, which is two hours by default. Tests had rounds of seconds.

**Fix.** Each owner notes in the store whether most of its farms' clocks agree with its own. Changes that go by the time are refused while some feeder's farms disagree and none's agree.
With no farms to ask, they are refused while every owner holds its rounds for the clock. That covers OpenADR's events and invitations too, which pass the same check.
Keeping ended caps for longer was turned down, since the new cap would still start late.

**Test.** `tests/coordinator/test_changes_under_a_fast_clock.py`.

**Cost.** If it is most farms of every feeder that are wrong, the operator must run `lowmere confirm-clock` before setting a cap. The error says so. `pause` and `to-share` need no clock.

**Left.** The note is up to a second old. If the replicas boot with a wrong time, nothing shows it until eight farms of a feeder have connected.
