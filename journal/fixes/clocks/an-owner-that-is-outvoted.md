# An owner whose clock nobody agrees with

Date: 2027-01-05. Area: clocks. Test: `tests/coordinator/test_split_clocks.py`.

**How it showed.** An independent check of [the fix for two survivors whose clocks differ](two-clocks-that-differ.md), with real replicas. One was down, and another ten minutes slow.
All nine farms took their own clocks for wrong, and idled their batteries. Before that fix they fell back to their shares, as P4 says.

**Cause.** The slower replica now owns the feeder. It held the rounds, but let farms in, and gave them its time. It would also give them the prices and caps of that time (read, not run).

**Fix.** While the replicas' clocks have no majority, the owner notes each farm's time and turns it away, until most farms agree with it. It also drops those that are connected.
So under a wrong clock farms are just as with no owner. `farm status` says that the replicas' clocks differ.

**Tests.** `test_it_tells_farms_nothing_until_most_agree` in `tests/coordinator/test_split_clocks.py`, and the last of `tests/deployment/test_wrong_clock.py`.

**Cost.** Orders reach no farm meanwhile. If the owner's clock is the right one, the first half of the farms must dial again after a takeover, and may miss a short round.
