# The gain check passed its tests by their seed

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_gain_check.py`.

**How it showed.** Found by an independent review of the tests. Four failed on 9 to 27 of 40 other seeds, since `--draw` did not reach NumPy.

**Cause.** There were three. A first jump of which the meters missed a tenth was often under the threshold for a test. One test demanded exactly 60 s of a delay that is found in whole ticks. And two tests ask the owner to tell one liar from two low meters.

**Fix.** `--draw` now reaches the model and the studies. Meters that have never been probed are tested on half the evidence, and 10% low is then found within 200 s on 41 seeds of 41.

**The last two stay open.** One of 20 farms can fake a gain of 0.86, and the owner then gets the same figures as from meters that really have it. Holding the cap takes 14% of it, and SIG-8 lets that farm take 12.5%. So meters that are 15% low leave means of up to 101.4%, with the alarm raised. The recorded bounds hold the whole error, so the proof does not say `no`. Likewise one of 30 farms can fake the 10% for which another test demands the alarm, whose text names both causes.

**Test.** `tests/live_loop/test_gain_check.py`. The liar among 30 farms raises the alarm under four of seven new draws.

One more test passed by its seed, and is now open too. With 1% of noise, a frozen meter had no alarm two minutes after a step of 8% of the cap in 8 of 200 runs, and in two of them was not yet suspected. The other meter steers meanwhile.

**Cost.** A new owner may probe sound meters once, sooner than it would have.

**Two more that other draws showed, both open.** The probes' noise can pass for an error that no farm could fake, so a liar among ten took 1 kW more than its test allows, under one draw in 46. And behind two gateways that hide a delay of 60 s, probes cost over 3% of the room in 10 runs of 60. In one of those, the first probes convicted the meters before the delay was found, and batteries discharged for nothing. Both err on the safe side, under an alarm. No fix was tried.
