# Where the extra CPU between rounds went, and what won it back

Date: 2027-01-10. Area: store. Test: `tests/store/test_posting.py`.

**Problem.** Beside 7c100eed, a simulated hour of 900 farms took 27% more CPU on farms, and 40% more on replicas. The cause was unknown.

**Method.** A sampler in every process, at 200 and 2,000 farms. Figures are CPU time on a machine whose load was 50 to 190, unless they say otherwise.

| change | measure | before | after |
|---|---|---|---|
| The control step's record is copied as bytes | that copy, µs a sample | 19 | 1 |
| A stock's tags are made from one array | µs a farm and deal | 362 | 134 |
| Calls to the store skip aiohttp's session, and two tasks | the caller's CPU with cold caches, µs | 1,439, 1,233, 1,255 | 746, 780, 890 |
