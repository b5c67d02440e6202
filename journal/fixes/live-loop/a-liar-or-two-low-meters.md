# One liar, or two low meters

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_gain_check.py`.

**How it shows.** An independent review of the tests tried other seeds. On 20 farms, two meters that read 15% low are found, but leave means of up to 101.4% for hours. One farm that fakes its battery's power can raise `meter_reads_low` for sound meters.

**Cause.** A probe's dip is about 335 kW there, and one battery can fake 55 kW of it, which is 16%. So both cases give the owner the same readings and sums. What one farm could fake may take only one connection of room, 125 kW, and the true error needs a little more. On twelve seeds, the highest mean ran from 98.5 to 101.4%, as that doubt grew.

**It stays open.** With the same inputs, any rule that holds the cap in one case gives a liar more than its connection in the other. Probing a random half of the farms at a time would tell them apart, since a liar can't know when the other half is cut. That was not tried. It needs about four times the probes, and farms would no longer all get one signal.

**Test.** `test_a_lie_is_told_from_low_meters_whatever_the_noise` in `tests/live_loop/test_gain_check.py`.
