# One farm that hid its draw breached the cap

Date: 2027-01-05. Area: cap-check. Test: `tests/hard_fleets/test_lies_within_range.py`.

**How it showed.** The largest of 100 farms put the lowest values that it could prove into every sum. Five fleets of seven breached, by up to 3%. The test had kept one fleet of four,
and `ONE_OFF_FARMS` had been raised until that one passed.
Found by an independent review of 2ad6c1b.

**Cause.** The one-off term went by the average farm.

**Fix.** It is at least the most that any one checked farm draws under the candidate: its reported peak and all that it may charge, within its connection.
`ONE_OFF_FARMS` is 3.5 again. The test has its four fleets back, and two that breached. The test of a large feeder's one-off has its 200 kW back.

**What was tried besides.** A farm that understates its peaks too still hides its load. Only its `import_kw` bounds that for certain. With that as the term, the mean room to charge in cheap hours
fell from 0.118 of the cap to 0.004 on 30 homes, from 0.196 to 0.084 on 29 factories, and from 0.342 to 0.287 on 200 dairy farms. That closes small feeders, so it was not kept.
Taking its load to be at least its share, or its battery's kW, halved the room on those homes and is still no bound.

**Test.** `tests/hard_fleets/test_lies_within_range.py`, and `test_a_large_farm_that_hides` in `tests/limits/test_known_loads.py`. **Cost.** On the factories, where one site is large, about 0.03 of the optimum; [with the rest](what-is-known-adds-in-full.md).
