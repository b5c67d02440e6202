# A round that was left open in the future

Date: 2027-01-05. Area: clocks. Test: `tests/coordinator/test_future_round.py`.

**How it showed.** `test_a_round_from_the_future_is_flagged_and_then_withdrawn` failed once. Clocks that were a month ahead had opened a round, and the replicas restarted
with right ones before it ended. The next owner said that rounds were held, and decided that one all the same. `status` then said that it was left unsigned "2 s ago".
Who found it was not recorded.

**Cause.** A doubt about the clock kept rounds from opening, but not from ending. And `status` dated a round only by the clock of the owner that decided it.

**Fix.** An owner stores nothing for a round that is in the future by its clock, since no replica would sign it. The round waits until it is withdrawn, or the clock is back.
`status` dates a round in the future by its start.

Reading the other tests of that file for races found two more:

- A clock that was set ahead, confirmed, and set back within a round left its owner asleep until that date. Now any setting of the clock has the feeder loaded again.
- An owner whose clock had just been set could send farms that time before the next heartbeats disputed it. With one other replica left, nothing corrected it, and the farms idled.
  Now a clock counts as [disputed](an-owner-that-is-outvoted.md) for six heartbeats after it is set, and that is looked at before each `Open` goes out.

**Tests.** `tests/coordinator/test_future_round.py`, and one each in `test_monitor.py` and `test_split_clocks.py`. All failed every time before.

**Cost.** After a step of over two minutes in the owner's clock, farms dial again: at once if most don't agree with it, and otherwise between rounds.
