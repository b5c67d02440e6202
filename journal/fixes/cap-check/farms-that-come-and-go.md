# A few farms that came and went stopped all charging

Date: 2027-01-05. Area: cap-check.

**How it showed.** In an independent check, 3% of 200 farms left in every round, and half of those away came back. After twelve rounds no battery could charge, on a feeder at 28% of its cap.
In a model of 900 farms with no stated connections, 35 absent farms that drew 2% of the cap were reserved for at 49% after six rounds, and at 52 to 64% from then on.

**Cause.** When [part of a group comes back](farms-that-leave-as-others-return.md), all of the group's demand stays with the rest of it, and is charged to those that leave in that round too.
So it doubled in every round, until it reached the absent farms' connections.

**Fix.** A `Departure` keeps apart what the sum was seen to lose, which may be spikes and always counts in full. What was only taken to be hidden counts in full while the group stays together.
Once it splits, that is held to seven times each part's peaks, which bounds any day but for spikes. The 200 farms now charge to 78% of the cap after sixteen rounds, and the 900 are reserved for at 12 to 17%.

**Test.** `tests/limits/test_farms_that_come_and_go.py`.

**Cost.** Each `Departure` stores 384 bytes more, in a field with a default. The absent farms still build up to seven times their peaks: had the same farms left together, the 200 would charge to 95%.

## Hidden spikes were lost

Spikes of over seven times a farm's peak were not all kept if others hid them, and part of their own group had since come back.
The others' ordinary load was enough for that, and took the feeder to 109% of its cap: [that is fixed](a-reserve-that-built-up.md). It then took farms that join with spikes in the same half hour.
20 sites with a weekly spike of twenty times their load left just as 20 more with the same spike were first summed. With one of the first 20 back, the design event took the feeder to 114% of its cap, before that fix and after.

The sums are then the same as if neither group had spikes, and farms that stayed had them. So all of it must be kept.

**Fix.** The bound of seven times the peaks is gone. [The swing](a-reserve-that-built-up.md), which came later, stops the doubling by itself, and holds for spikes too. That night now draws 91%.

**Cost.** The reserve for absent farms' highest demand, as a part of the cap, in a model of the sum with its noise: the mean of rounds 17 to 150, on one seed, with no stated connections.

| | in each round | their true highest | before | after |
|---|---|---|---|---|
| 900 dairy farms | 3% leave, and half of those away come back | 3.2% | 14.1% | 14.6% |
| | 1% leave, and a tenth come back | 5.1% | 21.3% | 21.9% |
| 269 homes | 3% and half | 5.2% | 18.1% | 19.6% |
| | 1% and a tenth | 7.0% | 18.1% | 18.8% |

**Test.** `test_spikes_that_others_like_them_hid…`. The tests that farms still charge while others come and go are unchanged.

An independent check measured one more cost of keeping it all, in the model: with 5% of farms leaving each round and 90% coming back, the draw fell from 81% of the cap to 70%.
