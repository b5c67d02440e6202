# In fallback a farm ended intervals over its share, and `verify` no longer saw it

Date: 2027-01-05. Area: tests. Test: `tests/control/test_steering.py`.

**How it showed.** `verify` once judged a farm in fallback by each interval's mean, and lost that rule when the simulators took up the real controller. Put back, it
failed in 1 interval of 340, by 0.5 kW. On 48,000 random intervals with large steps of load it failed in 3,229, by up to 2.5 kW.
Found by an independent review of 2ad6c1b.

**Cause.** Discharge was held to the lowest load of the last 15 s. After a rise that needs all of the battery's power, those seconds can't be made up.
And the last of an empty battery's charge was spread over six seconds, when fewer were left.

**Fix.** In fallback the battery may at once take on what the last sample shows above the share, [unless the mean can afford the wait](../export/spikes-answered-with-exports.md). With no backup, its last charge is spread over the time that is
really left. The rule is back, beside the one for each step, and none of those 48,000 intervals breaks it. It differs from the original only for a farm
with a backup, which may leave 45 s of its discharge unspent: that taper is how P8 is kept with a late gauge.

**Test.** `test_in_fallback_a_load_far_over_the_share_gets_all_that_the_battery_has_from_its_first_sample` in `tests/control/test_steering.py`, and every test that runs `verify`.

**Cost.** In fallback, with the mean near the share, a spike of load that ends within 15 s can now be followed by one sample of export, as the end of a longer one always could.
With a farm meter that is 18 s late or more, where [10 s is allowed](../../../docs/farm.md), it exports more than before: an independent check measured 0.18 kWh an interval on a steady load, against 0.007.
