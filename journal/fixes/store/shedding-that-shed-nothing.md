# Shedding could shed nothing

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_busy_workers.py`.

**Found by** an independent check of the code. With feeders of 10,000, 4,000 and 4,000 farms, the load stayed at 95% for ten minutes if the large one's name sorted first.

**Cause.** The first feeder is always kept, but the others were given the whole budget when it did not fit.

**Fix.** It is taken out of the budget first.
