# The increment gives every farm the meters' reading

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_regulator.py`.

**How it showed.** An independent check of privacy read each start of a 60 kW machine from an idle farm's grant, at a third of the cap.

**Cause.** The increment was all the spare room over the batteries' power.

**Tried, and undone.** Room of over a tenth of the cap was rounded down to 10, 20, 30, 50 or 80% of it, before unseen increments were taken off. That hid the machine on the real programs. But one lying farm among 30 then got sound meters convicted within an hour on 4 seeds of 80, where it did on none before (`tests/live_loop/test_gain_check.py`). Leaving the first increment exact changed nothing, and the cause was not found. Halving steps failed more tests. A false alarm on sound meters was judged worse, so the bug stays open.
