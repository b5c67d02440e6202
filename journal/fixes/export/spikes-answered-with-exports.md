# In fallback, every short spike of load was answered with an export

Date: 2027-01-05. Area: export. Test: `tests/control/test_steering.py`.

**How it showed.** An independent check of [the share by the mean](../tests/the-share-by-the-mean.md) ran a load of 15 kW, with spikes to 90 kW for 6 s of every 30, on a share of 20 kW.
Before that fix the battery exported in 1 sample of the quarter-hour; after it in 27, by up to 35 kW, and 0.74 kWh in all. With a meter 12 s late it was 112 samples, and 2 kWh.

**Cause.** The battery answered every rise over the share at its first sample, so its answer to a spike outlasted the spike. It did so however far the mean was under the share.

**Fix.** It answers at once only if what the mean has to spare under the share could not pay for the usual wait of 15 s. That load now gives 5 samples and 0.15 kWh; with the late
meter, 25 and 0.58 kWh. None of the 48,000 random intervals ends over the share.

**Test.** `test_in_fallback_short_spikes_are_not_answered_with_exports_while_the_share_has_room` in `tests/control/test_steering.py`.

**Cost.** None. A farm whose mean is at its share still exports after a spike, for the delay of its meter and one sample: it can't know that the rise won't last, and the share comes first.
