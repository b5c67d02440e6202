# The increment gave every farm the meters' reading

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_regulator.py`.

**How it showed.** An independent check of privacy read each start of a 60 kW machine from an idle farm's grant, at a third of the cap.

**Cause.** The increment was all the spare room over the batteries' power. The figure by which a battery may ease its discharge gave the draw too, and so did both figures for export.

**Tried, and undone.** Room of over a tenth of the cap was rounded down to 10, 20, 30, 50 or 80% of it, before unseen increments were taken off. That hid the machine on the real programs. But one lying farm among 30 then got sound meters convicted within an hour on 4 seeds of 80, where it did on none before (`tests/live_loop/test_gain_check.py`). Leaving the first increment exact changed nothing, and the cause was not found. Halving steps failed more tests. A false alarm on sound meters was judged worse, so the bug stays open.

**Why that happened.** After a probe's cut, charging came back in two or three steps. So each probe took 50 s in place of 40, and its error was larger. The first test then found nothing, and two more followed within the hour, of which the last confirmed the liar's dip.

**Fix.** All four figures are rounded down in those steps, export's by the feeder's rating, since its own cap may be 0. The increment stays exact while a test has cut charging. The liar then convicted nobody on 200 seeds.

**What stays.** A farm still sees the draw cross one of those levels. It follows the draw within a tenth of the cap, where the loop needs that, and for the minutes of a test.

**Still open.** Behind the live sum and batteries that are 30 s late, each step waits for both. In 20 hours of random faults, charging fell from 5.5% of the cap to 4.8%, under the 5% that `tests/live_loop/test_random_faults.py` requires. Steps of a tenth gave just under 5.0%, and exact room for one or two minutes after a cut gave 5.0%. So such feeders keep the exact increment, and their farms can read the noisy sum.
