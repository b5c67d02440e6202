# Feeders that tick together, and fewer wake-ups for each

Date: 2027-01-10. Area: store. Test: `tests/secagg/test_tick_groups.py`.

**Problem.** With about 100 farms a feeder, relays and workers spent 315 to 551 µs a farm and tick. The target is 60. No function had over 7% of a profile.
Each feeder ticked at its own time, so a process woke for a few farms, with cold caches, and most batches on a link held one message.

**Decision.** A worker puts its feeders in groups of up to 2,000 farms, and a feeder shortens one or two ticks to join its group.
Ticks only move earlier. So no signal is delayed, and a farm that misses the new timing samples later than the owner takes it to, which is safe.
