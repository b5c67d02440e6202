# The round and the tick at full size

Date: 2027-01-10. Area: store. Test: `tests/scale_check/test_figures.py`.

**The questions.** One machine does not hold 100,000 farms, so only separate machines can say:

1. With a benchmark that no longer flatters, where does 0.7.0's time go at that size, with no fault and with two replicas of five cut off?
2. Do the gains that are measured on a few cores hold there, and what gives next?
