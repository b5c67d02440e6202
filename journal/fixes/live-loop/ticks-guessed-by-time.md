# Two owners could still sum one tick

Date: 2027-01-10. Area: live sum. Test: `tests/secagg/test_live_takeover.py`.

**How it showed.** An independent check of the journal found that [the last patch](../../decisions/relays-reserve-each-tick.md) rested on farms being less than a tick behind the last owner. A test with three early ticks, unheard by one relay's farms, got two entries for one tick.

**Cause.** An owner that had no word from a majority of relays went on with its predecessor's epoch, and guessed by time which ticks had been asked about.

**Fix.** It inherits an epoch only once a majority of the replicas have told it of a tick. Otherwise it deals afresh, and numbers its ticks after the last that the stored epochs have a pad for. Time now decides only when it stops waiting: after 3 s, or 30 while enough relays are linked but silent.

**Cost.** A takeover needs a deal if most relays have just restarted, or if a firewall keeps workers from other replicas' relays. On a large feeder that lapses grants.

**What was left,** and [has been fixed since](a-restarted-relay-reserved-a-tick-twice.md). Relays keep their reservations in memory. One that restarts after it has answered a new owner, while the old owner still has its 3 s lease, could reserve one tick for both.
