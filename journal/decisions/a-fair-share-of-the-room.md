# A fair share of the room

Date: 2027-01-08. Area: farm.

**The problem.** Nobody pays the congestion price, so a planner gains by ignoring it. The aim was that no farm should gain over 10%. [Single farms had gained up to 23%](bids.md).

An overbidder here bids its whole kW at every price, and claims its whole battery. Its gain is its whole run's saving, over that in a run where all are honest.
Groups of 3 to 8 farms overbid, one group in a run. All runs are on seed 0 with two meters. `eve60` is 60 measured homes in autumn, with an evening tariff.

With the old ceilings the most for one farm was 5% on `win50` and 13% on `eve60`. With honest claims it was 3% on `small` and 2% on 60 homes in winter. So `eve60` is the test.

| ceilings, in even shares | claim | price learned? | eve60 | win50 | gain on eve60: together; most |
|---|---|---|---|---|---|
| 6, 3, 2.2, 1.9, 1.6, 1.4, 1.2, 1, 0.8 | by need | no | .903 | .917 | 3 to 5%; 13% |
| those times 1.4 | by need | no | .913 | .926 | |
| those, and priced bids at half the pace | by need | no | .903 | .921 | |
| those | whole | no | .904 | .919 | 3%; 11% |
| times 1.4, and 0.6 of a share for any farm that wants it | whole | no | .907 | .924 | 8%; 18% |
| times 1.5, less once a farm has won over 1.2 shares on average | whole | no | .903 | .921 | 3%; 17% |
| the same, over 1 share | whole | no | .889 | .910 | 0%; 2% |
| 4, 2.5, 1.9, 1.7, 1.6, 1.55, 1.5, 1.4, 1.2 | whole | no | .909 | .928 | 6%; 26% |
| the same | by need | yes | | .917 | |
| the first row's | by need | yes | .903 | .915 | |
| 4, 2.4, 1.8, 1.55, 1.4, 1.3, 1.2, 1, 0.8 | by need | yes | .901 | .912 | 2 to 4%; 12% |
| **the same** | **whole** | yes | **.906** | **.915** | **1 to 2%; 6%** |
| 3, 2, 1.5, 1.35, 1.25, 1.2, 1.12, 1, 0.8 | whole | yes | .898 | | under 1%; 3% |

**Claims by need were half of the gain.** An honest farm claimed as little as 0.6 of its battery, and nothing stopped another from claiming all. They earned the feeder nothing, so every farm now claims all.

**A wrong guess.** Higher ceilings seemed worth 0.01, and I tried two ways to have them fairly. Once the congestion price was learned, they added only 0.002 on `win50`.
They had probably been raising the usual price, and so mending plans, rather than the sharing.

On six other cases the change moved the share of the optimum by 0.002 at most: `small`, `win50`, and both `january` and 60 homes in winter, with meters and without.

The 6% is a measurement, on the fleet that the ceilings were chosen on. It is not a bound.

`test_cheap_energy_goes_by_need` went with that rule. The same four farms must now each get one share for their battery's kWh.
