# Measurements

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [An independent check of trees of limits and their 5-minute steps](an-independent-check-of-trees-of-limits.md)
- 2027-01-10: [An independent check of the fixes to export and devices](check-of-export-and-device-fixes.md)
- 2027-01-10: [An independent check of the fixes to the live loop, devices and tariffs](check-of-farm-fixes.md)
- 2027-01-10: [An independent check of the fixes to the live loop's verdicts and alarms](check-of-live-loop-fixes.md)
- 2027-01-10: [An independent check of the fixes to the proof, commands and privacy](check-of-proof-commands-and-privacy-fixes.md)
- 2027-01-10: [An independent check of the fixes to the store, upgrades and inputs](check-of-store-fixes.md)
- 2027-01-10: [An independent check of the round, the signers and the outside copy](check-of-the-round.md)
- 2027-01-10: [An independent check of the tick and of connections](check-of-the-tick.md)
- 2027-01-10: [An independent check of the fixes to the signal's path](check-of-wire-fixes.md)
- 2027-01-10: [Fixing the worst bugs of 0.7.0: what was run, and what failed](fixing-the-worst-bugs-of-0-7-0.md)
- 2027-01-10: [Leaving other farms out does not hide one that is missing](hiding-a-farm-that-is-missing-alone.md)
- 2027-01-10: [Three independent checks of 0.7.0](independent-checks-of-0-7-0.md)
- 2027-01-10: [What limits that come every five minutes cost](limits-that-come-every-five-minutes.md)
- 2027-01-10: [The promises, checked on a tree of limits, faulty links and slow disks](promises-on-a-tree-and-faulty-links.md)
- 2027-01-10: [The promises, checked with datagrams and several workers](promises-with-datagrams.md)
- 2027-01-10: [The earlier checks, run on the rebuilt system](the-earlier-checks-on-the-rebuilt-system.md)
- 2027-01-10: [The largest step in load that is always held](the-largest-step-that-is-held.md)
- 2027-01-10: [The round and the tick at full size](the-round-and-the-tick-at-full-size.md)
- 2027-01-10: [The saving after the plainer rules](the-saving-after-the-plainer-rules.md)
- 2027-01-10: [What gaps in the live sum cost under random faults](what-gaps-cost-under-random-faults.md)
- 2027-01-09: [Cluster tests that moved to the simulator, and tests made strict again](replaced-tests-simulator.md)
- 2027-01-08: [A second independent reader](a-second-independent-reader.md)
- 2027-01-08: [A stricter promise check](a-stricter-promise-check.md)
- 2027-01-08: [An independent check of relays and branches](an-independent-check-of-relays-and-branches.md)
- 2027-01-08: [An independent check of the closed loop](an-independent-check-of-the-closed-loop.md)
- 2027-01-08: [An independent check of the roll-out](an-independent-check-of-the-roll-out.md)
- 2027-01-08: [An independent check of the store and files](an-independent-check-of-the-store-and-files.md)
- 2027-01-08: [Bugs found by testing the promises](bugs-fixed-up-to-0.4.1.md)
- 2027-01-08: [Checking the Modbus profiles, and the charge's unit](checking-the-modbus-profiles.md)
- 2027-01-08: [Checks of the promises, up to 0.4.1](checks-of-the-promises.md)
- 2027-01-08: [Performance before the closed loop](performance-before-the-closed-loop.md)
- 2027-01-08: [The round at 900 farms, with relays](performance-with-relays.md)
- 2027-01-08: [Tests replaced when the inverter took over the backup](replaced-tests-battery.md)
- 2027-01-08: [Tests that the small cap check replaced](replaced-tests-cap-check.md)
- 2027-01-08: [Tests of the checkers that the closed loop replaced](replaced-tests-checkers.md)
- 2027-01-08: [Tests changed when the live sum came to count exports](replaced-tests-exports.md)
- 2027-01-08: [Tests replaced with the fixes to keys, clocks and shares](replaced-tests-keys-and-clocks.md)
- 2027-01-08: [Tests replaced with the level](replaced-tests-live-signal.md)
- 2027-01-08: [Tests changed with the meters' pooled probes](replaced-tests-meter-probes.md)
- 2027-01-08: [Tests that were replaced with the operator's views and the stored format](replaced-tests-operator-views.md)
- 2027-01-08: [Tests changed with the operator's page, and beside it](replaced-tests-page.md)
- 2027-01-08: [Weakened tests, made strict again](replaced-tests-restored.md)
- 2027-01-08: [Tests that became scenarios of the whole loop](replaced-tests-scenarios.md)
- 2027-01-08: [Tests replaced when the live sum came](replaced-tests-secure-sums.md)
- 2027-01-08: [Tests of `tests/cluster` that the closed loop changed](replaced-tests-simulation.md)
- 2027-01-08: [The demo with no meter](the-demo-with-no-meter.md)
- 2027-01-08: [The promise check after the closed loop](the-promise-check-after-the-closed-loop.md)
- 2027-01-08: [The promise check, repeated after the last fixes](the-promise-check-repeated.md)
- 2027-01-08: [The saving with the learned price](the-saving-with-the-learned-price.md)
- 2027-01-08: [The saving with the new planner](the-saving-with-the-new-planner.md)
- 2027-01-05: [An independent reader](an-independent-reader.md)
- 2027-01-05: [An independent check of hostile farms and stolen keys](check-of-hostile-farms-and-keys.md)
- 2027-01-05: [An independent check of the live loop](check-of-the-live-loop.md)
- 2027-01-05: [What the range proofs cost, and what one farm can still do](cost-of-the-proofs.md)
- 2027-01-05: [What the demo shows, and against which rival](demo.md)
- 2027-01-05: [Are the tests of the proved sum as strict as those that they replaced?](replaced-tests.md)
- 2027-01-05: [Making the code smaller](size.md)
- 2027-01-05: [What the fixes since 2ad6c1b cost](what-the-fixes-cost.md)
- 2027-01-04: [The baseline](baseline.md)
- 2027-01-04: [An independent check of the fixes since fa4d0f9](check-of-known-bugs.md)
- 2027-01-04: [The final check on separate machines](final-check-on-separate-machines.md)
- 2027-01-04: [The final check, on one machine](final-check.md)
- 2027-01-04: [Flower beside Lowmere, and what a farm and a fleet cost](flower.md)
- 2027-01-04: [What grows in a year](long-life.md)
- 2027-01-04: [An independent check of operating, enrolment and restores](operations-check.md)
- 2027-01-04: [Random faults on the real cluster](random-faults.md)
- 2027-01-04: [From 900 farms to 100,000](scale.md)
- 2027-01-04: [On separate machines](separate-machines.md)
