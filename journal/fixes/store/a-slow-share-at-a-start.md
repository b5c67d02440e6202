# A slow share kept replicas from starting, and a hung one gave no reason

Date: 2027-01-10. Area: store. Test: `tests/store/test_slow_shares.py`.

**Found by** an independent check of the system at its limits, in the code.

**Cause.** The whole read of the outside copy had 20 s, and was then thrown away. So if every share took longer, no replica ever compared its copy. A lone replica had no limit, and first resolved the copy's path, before its log or its supervisor could say anything.

**Fix.** The 20 s are for each MiB, on a lone replica too, which then says that its storage did not answer and tries again. Resolving the path has 5 s.

**Cost.** Other replicas wait up to 90 s for one whose share only trickles, where they waited 20 s. Each try on a hung share leaves a thread waiting.
