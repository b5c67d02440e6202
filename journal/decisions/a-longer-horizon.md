# A longer horizon, and the coming congestion price

Date: 2027-01-10. Area: live-loop. Test: none, since none was kept.

**Problem.** An outside review could not explain 0.03 of the gap to the optimum. It guessed at the plan's 24 hours, and at the congestion price, which a plan leaves out for the hour that is already sold.

Each figure is the share of the optimum with two meters, from one study on seed 5, on a busy machine.

| | businesses in January | 30 homes |
|---|---|---|
| as it is | 0.915 | 0.941 |
| 48 hours: a second day like the first sets the value of what is left | 0.914 | 0.938 |
| half the expected congestion price counts in the present hour too | 0.915 | 0.935 |
| plans count on half the congestion price of the coming hours (200 dairy farms: 0.924 to 0.927) | 0.909 | not run |

None gained more than the noise, and the first doubles a plan's work. The value that is carried from earlier plans already stands for the next day. The second day here had no prices or forecast of its own, so a horizon that knows of a coming weekend is not ruled out.
