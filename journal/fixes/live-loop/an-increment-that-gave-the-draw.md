# The increment gave every farm the meters' reading

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_regulator.py`.

**How it showed.** An independent check of privacy read each start of a 60 kW machine from an idle farm's grant, at a third of the cap.

**Cause.** The increment was all the spare room over the batteries' power.

**Fix.** Room of over a tenth of the cap is rounded down to 10, 20, 30, 50 or 80% of it. That comes before unseen increments are taken off, or the remainder would give the draw at the next signal. Halving steps were tried first. Their smaller jumps proved the meters' gain less often, so it was tested more.

**What stays.** A farm still sees the draw cross one of those levels, and follows it closely within a tenth of the cap, where the loop needs that.
