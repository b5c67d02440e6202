# With two meters, a grant may pass its award

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_grant.py`.

**Problem.** Awards fit the week's mean. On a light day, or when some farms hear no signal, two meters showed free room that no battery was allowed to take.

**The test, set beforehand.** A grant may pass its award only if that earns 0.01 of the optimum with 1% of farms deaf as well as 8%, and no farm loses over 5% of its saving. An outside prototype with no awards at all failed the second part: room then goes by battery kW, and 15% of dairy farms lost over 5%.

**Design.** Beyond its award a farm takes a quarter of each increment. Cuts are alike for all. So when room is scarce, a farm that is over its award loses it to those under theirs, and spare room is still taken up within a minute or so. A quarter was the first figure tried. A half gained nothing more, on 200 dairy farms or on the businesses.

| one run each, seed 5, on a busy machine | farms deaf | awards bind | beyond them | the farm that lost most |
|---|---|---|---|---|
| 60 dairy farms | 8% | 0.901 | 0.938 | none lost |
| | 1% | 0.930 | 0.947 | 2.0% |
| 200 dairy farms | 8% | 0.889 | 0.924 | 1.2% |
| 30 homes | 8% | 0.916 | 0.941 | 0.6% |
| | 1% | 0.933 | 0.945 | 1.0% |
| 29 businesses in January | 8% | 0.881 | 0.915 | 0.5% |
| | 1% | 0.912 | 0.924 | 0.9% |

It passed, and none had a breach. On 60 farms whose load grows it gained 0.056. Where room is seldom short it gained nothing: on day-ahead prices, and for businesses in summer.

**How a farm knows that two meters steer.** A new field in the signal would break the last release's signatures, and one in the outcome would say only what the roster means to have. But a signal states the age of its reading, and a live sum's is always over 20 s, since it carries late reports. So a younger reading is two meters', from this release or the last. `verify` checks that, and so does `tests/live_loop/test_farms_sum.py`. Meters that are over 20 s late release only the awards.

**What still binds.** The farm must run a current outcome whose sum held its bids. One that is in fallback, has missed a round, refused the check or doubts its own meter gets nothing more.

**Cost.** Awards no longer soften two meters that read low together, which is limit L3.

**What that cost showed.** A study in which both meters fall to half while batteries charge then had two breaches: the draw stayed at about 155% of the cap for half an hour. The gain check looked only for a jump in charging that the meters showed too little of. Beyond their awards batteries climb in small steps, each of which looked steady. So a climb of any length now starts a test too, if the meters miss too much of it, even soon after the last test. That alone left one breach in a like study, since each probe waited for the slow climb, at up to 170%. So after a whole cut a farm now returns at the full rate to where it was. Neither study now has a breach.

Releasing only the awards during a test was tried first. Done in every test, it mended both studies. But on 200 dairy farms sound meters were then found to read 96%, with an alarm for five days, and the share fell from 0.924 to 0.903. The likely cause is the fall in charging just before each first probe. Done only on suspicion, or after a first gross probe, it left dips too small to show the fault on a spiky feeder, and the breach came back. Test: `tests/live_loop/test_gain_check.py`.

With the full-rate return, the 200 farms got 0.922 and their worst lost 2.2%. The 60 with 1% deaf got 0.946, and their worst lost 4.1%, which is nearer the limit. The homes got 0.940 and the businesses 0.913. None had an alarm or a breach.
