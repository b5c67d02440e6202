# Batteries charged ahead of a known cut, and breached the quarter-hour

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_steps_in_a_quarter_hour.py`.

**How it showed.** An independent check of the caps lowered a cap from 900 to 200 kW at 12:10, under a load of 530 kW that batteries could not cover. They filled the feeder until then, and the mean was 725 kW under a mean cap of 667. The verdict was `under`. By the same mistake, a mean that a coming rise would save could be `over`.

**Cause.** The regulator looked 15 s ahead, and the running mean took the present cap to last.

**Fix.** Both get the quarter-hour's remaining steps. Before a cut, charging stops at the draw that could last through it. That needs no estimate of the load, which a live sum can't give. Two meters and the sum of charging do give one, and then only its excess over the cut is owed. A step after the cut gives no credit.

**Cost.** With no meters, room goes unused where the load would have fitted under the cut. Five minutes at 1,000 kW before five at 700 now draw 710 kW beside a guard of 125, where the test had required 750. Last week's peaks could bound the load instead, but a day beyond them would breach.
