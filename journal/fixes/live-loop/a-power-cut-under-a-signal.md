# A power cut released what the signal had withheld

Date: 2027-01-06. Area: live-loop. Test: `tests/farm/test_signal.py`.

**How it showed.** An independent check of [the fix for restarts](a-restart-after-a-lapse.md) cut a farm's power under a live signal, and booted another with a
clock from before the lapse. No signal followed. Once they heard the same outcome again, both went from 2 kW to their firm 10 kW (SIG-4).

**Cause.** The hold was written only at a lapse or a stop, and was not synced. One from the future was dropped before anything had confirmed the clock.
So was a damaged one, though a power cut could leave the file empty.

**Fix.**

- When a signal first withholds charging in a quarter-hour, the farm writes the worst that it could come to: nothing left, until the end of that quarter-hour.
  Rounds begin only on quarter-hours, so that time is as good as the exact one. A lapse or a stop replaces it with the exact hold, as before.
- The file is replaced atomically and synced, in a thread. A turn waits for that for at most 1 s, after its command is sent. A failed write is tried again at the next turn.
- A hold from the future is kept. Once the coordinator's clock has confirmed the farm's, its time is brought back to the present, so a later round ends it.
- A damaged file withholds everything, and ends in the same way.

**Cost.** One synced write of about 50 bytes for each quarter-hour in which a signal withholds charging, and one when that ends: at most 192 a day, besides those for lapses.
A farm whose computer dies in such a quarter-hour charges nothing, where the signal had left it something. That lasts until its next signal, or with none until the
outcome of the next round to begin. The loss in saving was not measured. The file's format is the same.

**What it leaves.** A farm with no file is taken to have no hold, as every new farm and every farm on a feeder with no meter has none. So the hold is lost
if the disk takes no write until the power goes, unless it [still takes none](a-hold-on-a-full-disk.md) at the next start. Its loss with the whole disk [was fixed later](a-hold-lost-with-the-disk.md).

**Test.** `test_so_does_one_whose_computer_loses_power` and those after it, in `tests/farm/test_signal.py`. Two older tests held the bug in place.
One asked that a damaged or future hold be dropped, and now asks that it withhold everything and still end. One asked for no write under a live signal,
and `test_a_live_signal_is_written_once_in_an_interval_however_it_changes` takes that over.
