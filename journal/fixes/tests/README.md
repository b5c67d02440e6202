# Fixes: tests

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [`verify` said that P8 was broken where a trace read 0](a-zero-reading-broke-p8.md)
- 2027-01-10: [Messages that were lost held up every later step of a simulation](lost-messages-and-the-lockstep.md)
- 2027-01-10: [The checker judged the live sum's noise only in long epochs](noise-that-short-epochs-hid.md)
- 2027-01-10: [Two planted bugs that lost their chance to show](planted-bugs-that-lost-their-chance.md)
- 2027-01-10: [Tests that depended on the minute, on a race between dials, or on a grace of 2 s](replaced-tests-quarter-hours.md)
- 2027-01-10: [Tests that were changed to take real time out of them](replaced-tests-real-time.md)
- 2027-01-10: [The cost of a takeover was bounded on real processes](replaced-tests-the-cost-of-a-takeover.md)
- 2027-01-10: [The limit on a hang was too near the longest tests](the-limit-on-a-hang.md)
- 2027-01-10: [The promise check sampled the truth once a second](the-promise-check-sampled-the-truth.md)
- 2027-01-09: [The simulator's checker took a battery's command for its power](a-checker-that-took-a-command-for-power.md)
- 2027-01-09: [The deployment guide's test failed by the minute at which it began](a-guide-test-that-depended-on-the-minute.md)
- 2027-01-09: [The simulator's plant shared the code's assumptions](a-harsher-plant.md)
- 2027-01-09: [Checks of a cap's mean, and of the proof, could hardly fail](checks-of-means-that-could-not-fail.md)
- 2027-01-09: [False alarms of the promise check](false-alarms-of-the-promise-check.md)
- 2027-01-09: [Stored formats 2 and 3 had data but no test](formats-2-and-3-under-test-again.md)
- 2027-01-09: [Races in the drivers' tests](races-in-the-drivers-tests.md)
- 2027-01-09: [Two checks that failed on new seeds](two-failures-on-new-seeds.md)
- 2027-01-09: [`verify` misjudged runs on separate machines](verify-on-separate-machines.md)
- 2027-01-08: [An independent check of changed tests](an-independent-check-of-changed-tests.md)
- 2027-01-08: [The deployment guide's tests](replaced-tests-deployment-guide.md)
- 2027-01-08: [Tests that were replaced to end failures by chance](replaced-tests-quick-checks.md)
- 2027-01-08: [Tests that changed with the replicas' work on scale](replaced-tests-scale.md)
- 2027-01-06: [`verify` called promises broken where the history had a hole](a-hole-in-the-history.md)
- 2027-01-06: [`verify` blamed a farm for a copy that the faults file had sent](a-late-copy-of-a-draw.md)
- 2027-01-06: [A planted bug that guessed peaks could hide](a-planted-bug-behind-guessed-peaks.md)
- 2027-01-06: [A test that compared two rounds' limits](a-test-that-compared-two-rounds-limits.md)
- 2027-01-06: [Four cluster tests that could fail by chance](four-tests-that-could-fail-by-chance.md)
- 2027-01-06: [A hang in the test that wipes a replica: not reproduced](the-hang-in-the-wipe-test.md)
- 2027-01-05: [A cheaper form of the repaired check](a-cheaper-check.md)
- 2027-01-05: [A model worth learning](a-model-worth-learning.md)
- 2027-01-05: [A run and its study drew different noise](a-run-against-its-study.md)
- 2027-01-05: [`report` scored a run on other traces](a-run-and-its-fleet.md)
- 2027-01-05: [A short routine that was late lowered its own mean](a-short-routine-that-is-late.md)
- 2027-01-05: [A test that counted heartbeats](a-test-that-counted-heartbeats.md)
- 2027-01-05: [Checking the proved sum](checking-the-proved-sum.md)
- 2027-01-05: [An update is late only once the seal is stored](late-only-once-sealed.md)
- 2027-01-05: [The sum's mean noise was taken off the design event](noise-in-the-design-event.md)
- 2027-01-05: [Rules that `verify` skipped](rules-that-verify-skipped.md)
- 2027-01-05: [The store's tests on a busy machine](store-tests-on-a-busy-machine.md)
- 2027-01-05: [The tests' farms compiled their planner in mid-round](test-farms-that-compiled-in-mid-round.md)
- 2027-01-05: [In fallback a farm ended intervals over its share, and `verify` no longer saw it](the-share-by-the-mean.md)
- 2027-01-05: [`verify` passed a record that was not whole](verifying-a-damaged-record.md)
- 2027-01-04: [The simulator](simulator.md)
- 2027-01-04: [A quick tier of tests, and the full suite](test-tiers.md)
