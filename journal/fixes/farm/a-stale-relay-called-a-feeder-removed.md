# A relay that had been paused called a new feeder removed

Date: 2027-01-10. Area: farm. Test: `tests/coordinator/test_removed_feeders.py`.

**Found by** an independent check of [the fix for removed feeders](a-moved-farm-charged-on.md), before any release had it. One of three replicas was paused while a feeder was made and a farm joined it. Another was killed, and the first resumed. In one run of two, it at once told that farm that its feeder had been removed. A farm that hears this charges nothing until it has answered another check.

**Cause.** The farm's dial had queued during the pause. The relay answered it by the lists and claims that it had from before.

**Fix.** A feeder counts as removed only once it has had no owner for two whole beats at that relay, and only while the relay has links from a majority of replicas. By then each worker has sent a new list, has missed a beat, or has lost its link. That also covers a farm that dials just as its feeder is made.

**Cost.** The first farms of a removed feeder hear of it up to three beats later.
