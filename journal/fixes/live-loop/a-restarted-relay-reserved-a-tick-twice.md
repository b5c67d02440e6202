# A relay that restarted in a takeover could reserve one tick for two owners

Date: 2027-01-10. Area: live-loop. Test: `tests/secagg/test_live_takeover.py`.

**How it showed.** It was left open by [the last fix](ticks-guessed-by-time.md), with a test of the machines alone. An old owner that still had its lease reserved a tick at two relays of three. One of them restarted, and reserved the same tick for the new owner. The two sums would show a farm that only one of them counted (P5). It was not seen on real processes.

**Cause.** A relay keeps its reservations in memory, and one that had just started voted like any other. A relay also went on serving an old owner after it had told the new one of its last tick.

**Fix.** Owners send their fences, and a relay says when it has heard from a later owner. An owner doubts such a relay, one that knows of no tick, and one whose link is new. That replica's reservations count only once a fenced write, begun after that news or that link, has worked. A replaced owner's can't. So it wins a tick only from relays that have run since before the takeover, and have yet to hear from its successor. One of those then tells the successor.

Refusing lower fences outright, as Paxos does, would stop a feeder's sums after a restore that lowers its fence. Not counting a new relay's first vote would lose a tick at every cold start, and whenever one relay of three restarts while another is down.

**A first version** had the owner store the tick itself. The test, which tries every order of six steps, broke it: an owner that asks a new relay again about a tick that it has already stored needs no write, and the relay then trusts it with the next. Storing two ticks mended that, but held up a cold start's first two sums, which another test caught.

**Cost.** One write for each feeder when the link to a replica's first relay is made again. A tick waits for it only if it needs that replica. At a cold start the first epoch's record serves. The fields are trailing ones, so the leak stays open only while an owner or a relay runs 0.7.0.
