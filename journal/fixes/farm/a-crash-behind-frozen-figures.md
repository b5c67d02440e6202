# After a crash behind frozen figures, the battery spent its backup

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check of [the fix for frozen figures](a-gateway-that-froze-every-figure.md) found that a restart forgot the discharge that they had not shown. That was mended for a clean stop only (P8).

**Cause.** After a crash the saved floor held for five minutes, since a sound gauge has reported by then. A frozen one has not. And far above the backup nothing was saved at all.

**Fix.** Before a discharge, `gauge.json` also gets the most that the gauge's figure can be too high by. It is kept up to ten minutes of full discharge ahead, so it is seldom written.
After a crash that much counts as unshown discharge, but never more than down to the floor. It ends [once the gauge's figure has changed](a-crash-behind-a-frozen-gauge.md).

Keeping to the floor alone was not built. The floor is never over five minutes above the backup, so a full battery would have been taken for nearly empty.

**Cost.** After a crash, a sound battery is taken to hold up to about ten minutes of full discharge less than it does, until it next moves and its gauge changes. That was five minutes' worth, for five minutes.
The file gains a field, which 0.3.0 skips. With a file of that release, or a disk that had failed, there is no such figure, and a crash loses the count as before.

**Test.** `test_a_restart_behind_frozen_figures_does_not_spend_the_backup` and `test_crashes_behind_frozen_figures…` in `tests/farm/test_doubts.py`.
Random runs of 80 minutes on the same rig had up to 15 restarts, late batteries, deadbands, and gauges that reported every 3 to 290 s. The backup was 40 kWh.

| 50 runs each | before | after |
|---|---|---|
| frozen: runs that ended under the backup | 23, the lowest at 3.6 kWh | 0, the lowest at 40.05 kWh |
| sound: mean charge at the end | 40.10 kWh | 40.12 kWh |
| sound: writes of the file | 1,614 | 1,657 |

On real processes, a farm that was killed behind frozen figures had 40.77 kWh left eight minutes later.

## Still open

A disk that has failed, or is [emptied or old](an-emptied-disk-in-mid-discharge.md), holds no such figure, and the samples are those of a battery that has given nothing.
Keeping back five minutes of discharge until the figures move was tried for a failed disk. It left 1.1 and 1.5 kWh of 2 unused in sound batteries, which then had no command to move them, and it covers no longer freeze.
`test_a_restart_without_its_count…` is expected to fail.
