# What a farm runs after a boot, and rounds from the future

Date: 2027-01-04. Area: clocks.

## The problems

An outside scorer failed every soak that gave farms an old disk, with "a farm ran an older version", and some with "a farm
saved an older version". An independent check then showed that one signed outcome dated far ahead held every farm until that
date, and that farms with right clocks saved outcomes from replicas that were a month ahead.

## After a boot

A farm can't tell an old disk from its own. Fallback on the disk's version used that version's parameters, fallback allowance
and share scale for up to a day. Now it runs no version until it hears an outcome: neutral parameters and no limit, so it
doesn't charge. It still discharges by the prices on its disk, and to keep within its share. The disk's outcome is kept, as a
floor for what it accepts and as the base for an update, so a power cut at every farm costs no round after it.

The cost: a farm that boots with a sound disk and no link doesn't charge either, not even from its own solar.

60 farms, 18 rounds, one replica. Half get a corrupt disk in round 6, half an old one in round 7, and 24 an old one during a cut-off:

| | farm-intervals on an older version | on none | of both, charging | the scorer's faults |
|---|---|---|---|---|
| fa4d0f9 | 592 | 120 | 96 | both |
| fbd2f31 | 0 | 712 | 0 | none |

`benchmarks/soak --farms 60 --rounds 64` at fbd2f31, seeds 0, 16 and 72: the scorer and `lowmere verify` found nothing. At fa4d0f9
the scorer failed seed 0; the others were not run there. A study of 60 farms over 72 rounds without faults gave the same
`dispatch.parquet` before and after. None of 400 seeded schedules failed. Nothing was run at 900 farms.

**"Saved an older version"** was looked for in three places.

- *The simulator*, which was the cause. After a crash it filed the disk's version as an adoption if that was above the one before
  the crash. After a lost disk and then an old one, it was, though the farm had saved nothing. Now only a save that the crash left whole is filed.
- *A stale owner* was a wrong guess: an owner proves that it still owns before it answers a farm that has booted.
- *A restored store* is a real way, which the soaks don't try. Its owner sends its last outcome, and a farm with an older disk took it.
  After a boot a farm now takes only an outcome of the present or the previous round. Taking only the present one would narrow what is
  left, but a farm that booted as a round opened, with a disk one round behind, would miss that round's check.

## Rounds from the future

A farm is given the epoch and the round's length when it joins, so a round's number fixes all its times, and one comparison with
the farm's clock is left. The slack is the two minutes that clocks may differ by elsewhere.

For what is on the disk already, three rules were weighed; only the last was built.

| give up a future outcome | |
|---|---|
| never | every farm needs a visit |
| when the farm's clock says so | a controller that boots in 1970 would drop a true version, and with it P4's floor |
| when the owner also opens the round that the farm's clock shows | two clocks must be wrong together to drop a true one |

A `FallBack` or `Listing` from the future is obeyed and later cut back, not refused: a farm with a slow clock would otherwise keep
a larger share, or ignore the operator. A keeper's last answer is cut back to the end of the present round, which it may have answered.

A farm that refused messages while its clock was wrong reconnects once it is right, so that it needn't wait for the next round.

## What is left

See [the edges](../../../docs/guarantees.md#the-edges). The bound on stress, 250, is what the merge can honestly produce, and so is
too loose to stop a cheating replica from using stress to learn a farm's demand.
