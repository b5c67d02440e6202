# A test that compared two rounds' limits

Date: 2027-01-06. Area: tests.

**How it showed.** It had not failed. It was found by reading the cluster tests for limits that the sum's noise comes close to.

**Cause.** The test's. `test_a_real_farms_status_follows_the_signal` reads a farm's bold limit, stops the meters, and expects a lower firm limit. By then a new round has
usually set both afresh, and its keys are random. In 84 rounds on that feeder the firm limit reached 55.0 kW, and the bold one fell to 53.7 kW.
In 0.4% of all pairs of those rounds, the firm limit of one was not below the bold limit of the other.

**A first fix was undone.** It gave that test's feeder a safety factor of 2, which kept the firm limit at 46.9 kW or less. An independent check found that
this was not as strict: a firm limit that was up to 20 kW too high would have passed.

**Fix.** At the default safety, the test compares the last bold limit that the status showed with the firm one that follows it. If they are of different rounds or quarter-hours,
it starts the meters and stops them again, and all its tries share 300 s. In six runs the first pair was of one round, and the firm limit was 1.3 to 9.7 kW lower.
**Cost.** None was seen: those runs took 25 to 29 s.
