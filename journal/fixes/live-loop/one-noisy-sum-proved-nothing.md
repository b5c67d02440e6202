# A full feeder with no meter nearly always "may be over"

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_what_is_said.py`.

**How it showed.** Found by an independent check of the live loop, on the real programs. With ten farms and no fault, `status` said so in 81 of 90 looks, while the proof said `no`.

**Cause.** The verdict went by one sum, widened by four deviations of its noise. That is 6% of a small feeder's cap, and the loop aims 1.4% under it.

**Fix.** The cap is on a mean. Where one sum leaves a doubt, the owner goes back over the latest sums until their mean is clearly under the cap or clearly not, for at most a quarter-hour. A gap ends the search, and so does a sum that is itself over the cap. `least_kw` and `most_kw` are still those of the moment, and `mean_most_kw` and `mean_s` say what the verdict rests on.

Steering low enough for each sum would leave about a tenth of the cap unused. A fixed window would let an earlier calm hide a rise.

**Test.** `test_a_full_feeder_of_ten_farms_with_no_meter_is_truly_said_to_be_under_its_cap` and the next in `tests/live_loop/test_what_is_said.py`.

**Cost.** Reserves that pass the cap by two deviations are noticed within two minutes, and not at once.
