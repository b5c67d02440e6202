# A farm that was caught cheating still stopped all charging

Date: 2027-01-09. Area: live-loop. Test: `tests/hostile/test_shares.py`.

**How it showed.** On 30 measured sites with four hostile ones in turn, this release's fixes took the saving from 0.668 of the optimum to 0.594.

**Cause.** The first guess was the 48 rounds that [false peaks now refuse](../cap-check/an-absent-farms-load-refuses-the-round.md). It was wrong: day by day, both releases charged about 90 kWh in those two days.
The loss was in the two days on which a farm overstated its draw. It told the live sum of load beyond its connection, for which 1,692 kW were reserved in place of 187. Charging fell from 3,796 kWh to 1.

**Fix.** Every round of those days named that farm, for a false range proof. An honest farm is never named, and a dishonest one could hide its load anyway. So while the last round has named a farm for cheating in the sum, its word in the live sum adds nothing to what it declared.

One run each, on seed 5, with no breach:

| design | of the optimum |
|---|---|
| One mark, for ten connections | 0.594 |
| A second mark, for under two connections | 0.610 |
| One mark, and a cheat's is ignored | 0.702 |
| Both, as built | 0.699 |

Widening that farm's range in the sum was argued, and not built. It could then move the sum by more than its connection (P7), and the step would show its draw (P5).

**Test.** The last in `tests/hostile/test_shares.py`.

**What is left.** This gains only where the liar is caught. One that lies to the live sum alone looks like a farm that is listed too low, and stops charging until it is overruled.
