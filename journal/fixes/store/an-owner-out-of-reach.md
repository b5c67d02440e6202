# An owner that farms can't reach kept its feeder

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_resignations.py`.

**How it showed.** One replica lost its link to the farms, but not to the other replicas. They kept sending farms to it. Twenty rounds in a row were
refused with no farm present, nothing ended it, and `status` exited with 0.
Found by an independent review of 2ad6c1b.

**Cause.** A feeder moved only when its owner's heartbeats stopped.

**Fix.** A worker that sends a farm back to the owner that it says it has lost names it in its next heartbeat. The owner counts a farm as cut off once it
has kept coming to others, and not to it, for as long as a farm waits for its turn at a busy owner (40 s by default), and only if the register accepts its key.
When those outnumber the farms that it has by two or more, so that no one farm decides it, it resigns the feeder in its heartbeat. Other replicas then come
first for that feeder, and none hands it back for 24 rounds. The notice `feeder_given_up` says who resigned and why. A feeder that has published, and whose farms are
all silent and in fallback, raises the alarm `no_farm_in_touch`.

Counting at each other worker would not do: with many workers, none sees most of the farms. Adding up their counts would let one farm count once for each.

**Tests.** `tests/coordinator/test_resignations.py`, and the last test of `test_monitor.py`. With real replicas and rounds of 4 s, farms had a new version again.

**Cost.** Heartbeats have two more fields, with defaults. If the fault lasts and the load is uneven, the feeder can go back once in 24 rounds, between rounds, and has to leave again.
A minority of farms that can't reach the owner still moves nothing.

**A feeder that never came to rest.** An independent check let each third of the farms reach only a different replica. Every owner then resigned in turn, about once a minute, since
it counted all the farms that asked elsewhere, though no one replica could serve them. It now counts by the replica that reports them, and resigns only if a single one has more.
So the replica that most farms reach never resigns, and one that is mended still gets the feeder. The test is `test_a_feeder_comes_to_rest_when_each_third_of_its_farms_reaches_another_replica`.
An owner that still has many farms may now resign later, since those that are cut off must first have tried the same replica.
