# A battery that became slow still counted as prompt

Date: 2027-01-09. Area: farm. Test: `tests/live_loop/test_slow_batteries.py`.

**How it showed.** Running the tests under other draws found it. A battery went from 1 s to 30 s late, and five minutes later its farm still reported 5 s, under 4 loads in 10. The owner then shares out the same headroom again before it shows.

**Cause.** Evidence on the delay faded by a tenth at each move. A battery moves seldom, so the old evidence outweighed the new for about ten moves.

**Fix.** A move that the best delay so far can't explain, and another can, halves the old evidence.

**Test.** `test_a_battery_that_becomes_slow_is_measured_again_whatever_the_loads`, under 200 loads, in `tests/live_loop/test_slow_batteries.py`.

**Cost.** The saving of three small fleets did not change.

Three more tests passed by their draw, and were wrong.

- One read a figure to a tenth of a kW through its noise. It now takes a sample with none.
- One asked a battery 55 s late to have given two fifths of its spare energy in four minutes. A load that switches can pause it, in 3 runs of 60. That bound now holds under a steady load. Under both loads it must then reach its backup, and not pass it.
- One held the truth to a bound at four standard deviations of the sum's noise, 1,000 times. It failed in 1 run of 240, as such noise must. It now excuses only the part of the drawn noise that is beyond them.
