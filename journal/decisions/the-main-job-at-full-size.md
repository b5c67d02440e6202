# The main job at full size

Date: 2027-01-10. Area: store. Test: tests/scale_check/test_figures.py

**The questions.** [One machine of 32 cores can't hold 100,000 farms and five replicas](a-load-that-does-not-collapse.md), so only separate machines can say:

1. Where does the time go in a cold start, a tick and an hourly round of 100,000 farms on 1,000 feeders, and how far is each from the hardware's limit?
2. Do grants outlast two replicas of five that lose power silently, on a network with delay and loss?
3. What is the largest fleet that five replicas hold, and what gives first?
