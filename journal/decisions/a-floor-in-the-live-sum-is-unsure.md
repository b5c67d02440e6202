# What a large farm's floor adds to the live sum is unsure

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_what_is_said.py`.

**Problem.** A large farm reports no less than a floor. An idle one on a feeder at 93% gives the same sum as a busy one at 118%, and [nothing may tell them apart](../fixes/live-loop/a-change-of-ranges-showed-a-large-farm.md). The owner took the sum as load. So it paged and asked for discharge at a true 93%, and in a real overload batteries took the draw down to 78%.

| option | idle large farm, true 93% | busy large farm, true 114% |
|---|---|---|
| the sum is load (before) | a page, and discharge | a page, and discharge |
| the same, unless two checking meters deny it (before, on feeders with branches) | right, until a real overload starts a discharge that then never ends | right |
| the floors are unsure (chosen) | no charging, no page, `may_be_over` | no charging, no page, `may_be_over` |

A guess may stop charging, and do nothing else. Batteries then add nothing to an overload, which is all that the fault model asks. A page that is often false teaches operators to ignore it.

**What it deletes.** `_lowered`, `_disputable_kw`, `is_denied` and the regulator's memory of its last discharge. A quarter-hour's record gains the mean of the floors, so that no breach is announced for them, and a new owner asks no discharge for them.

**Cost.** With no meter, an overload that fits within the floors gets neither discharge nor a page: up to 25% of the cap in the test, whose large farm has 400 kW on a feeder of 1,000. One checking meter brings back the page, and two the discharge, by the rule for load in the reserves. That rule tests again every 15 minutes, so the draw is then over the cap for up to 60 s, or 120 s with batteries that take 30 s. Every quarter-hour's mean stayed under it.

On a measured fleet of 269 sites, whose floors come to 2.3% of the cap, the highest mean after a jump in load rose from 98.6% of the cap to 103.4%, and after a shock from 99.9% to 102.3%. That is load alone, which batteries used to discharge away. Those runs had other changes too, so this is the likely cause and not a proved one. Three fleets with no fault saved the same as before, to three places, with no alarm.

**An independent check of the cost.** The floors' bound is the positive floors plus all the export that they hide, by day and by night. On a made-up feeder of 24 farms with a cap of 1,200 kW, it was 237 kW, of which 190 was export. A true night load of 1,400 kW, with no lift at all, stayed there with no page. Before, batteries held it under the cap for 105 minutes. Under a cap of 1,050 kW, batteries took it to 1,268 kW and no further, also with no page. On a branch of 700 kW the bound was 327 kW, of which 139 was export, against a true 849.

The export part can't be there at night, but nothing that the owner holds shows when that is. The hourly sum bounds the sun only loosely, and a feeder's zone may be unstated. So each farm now declares, once a day, the whole hours between which it generated in the last week, with one more on either side. Outside them its export is not part of the lift. A farm that gets this wrong can only cause discharge, as a false report could. Test: `tests/limits/test_sun_hours.py`.

The same check found that a meter's "over the cap" made the whole sum count as sure. After 200 s at 102%, that paged for the rest of a quarter-hour whose mean was under 98%. The floors now stay unsure down to the cap. Test: `tests/live_loop/test_checking_meters.py`.

## Asking the farms: built, and undone

A true overload of 115% got no alarm and no discharge, and one study stayed at 121%. Commit ba60ef3f mended that, and was reverted because it broke P5.

| how to narrow the lift | why not |
|---|---|
| Farms declare the hours in which they never generate | It removes only the export part, and only at night. An idle large farm and a busy one still give the same sum |
| A second masked sum, of the lifts | With one large farm, that sum is its draw |
| Each farm states its lift in steps | A step of 5% of the cap gives a large farm's draw to within that, for as long as the sum is over the cap |
| Each farm says only whether it is under its floor | An overload stays hidden while that farm draws just under it, which can be a quarter of the cap |
| **Each says whether it reaches its floor, its floor less its part of the excess, or zero** | Built |

In it, the owner asks only while the sum is over the cap, or while batteries discharge. With one large farm, the middle answer is "the feeder is truly over its cap", which a checking meter already tells. While the feeder is under its cap, that farm's answer is the same whatever it imports. At the moment when the true draw crosses the cap, its draw is given away, as by any true alarm. A farm that lies can only do what it could by a false report.

Three proofs in a row start discharge, as two meters' do. Steering the true draw exactly to the cap would leave the lift to be read off the sum. So the overload is taken to be a quarter of the cap larger than was shown, and is tested again after 15 minutes.

In the model, with one large farm at 0 to 370 kW and steps to 106, 115 and 140% of the cap, the draw was never over 103% for more than 60 s, and no mean passed the cap. At a true 93% nothing paged or discharged, beside one large farm or two.

On the real programs, twelve farms at 115% were brought to 97% of the cap. With two large farms under their floors at once, an overload within their draws could stay unproved.

**Why it was undone.** A farm compared its live draw, in the clear, with levels that the owner picked. An owner could bisect that draw, and an honest one learned it at the crossing. P5 allows nothing per interval in a farm's message unmasked, and it wins over an alarm. So an overload within the floors again only stops charging, and one feeder meter is the way to get the alarm.

## Last week decides

Leaving all that floors can add unsure hid true overloads, for whole nights. A missed overload is worse than a false page. So a sum over the cap is now load, unless what the owner already holds explains it. Farms are asked for nothing new. `core/live/floors.py` has the rule, and `tests/live_loop/test_floors.py` its tests.

| what could explain a sum | why, or why not |
|---|---|
| Last week's live sums | They hold charging, and take a week to gather |
| The large farm's declared peaks, alone | A farm that was idle all week and then starts stays excused. That is the case that first showed the bug |
| Those, and the hourly sum's worst day | Today's overload enters that within hours, and would then excuse itself |
| **Those, and the worst day but for the latest, with a tenth more** | Chosen. By the second day the farm's declared peak shows its new load |
| Hidden export, wherever farms declare sun | It ended the alarm at dawn. With no excuse at all, a feeder that a large array keeps under its cap paged. It now counts only where last week's demand was over the cap and its load under |

Those were reasoned out. Only the chosen rule and the last row were run, once each.

| run, with no meter | result |
|---|---|
| Twelve farms step to 115%, on the real programs | batteries give 169 kW, and the draw is 97% |
| 24 farms at 117% on two nights, in a study | every round has the alarm from when the batteries are empty until the load falls |
| Two fleets of 24 beside a nearly idle site whose connection is 120% of the cap, for five days | no round of 240 has an alarm |
| 30 measured homes, with this day's changes to the loop, and a rounding of increments that was later undone | 0.688 of the best saving before, and 0.686 after; with two meters 0.950 and 0.948. No breach or alarm |

## The last hour decides too

An independent check got a page at a true 80%, after a week at 70%. The other side was as bad: a large farm that started within its floor had no alarm until the next day. A wider margin than a tenth only trades one for the other, since 800 kW beside an idle farm gives the same live sum as 700 kW beside a busy one.

But each hourly sum bounds the true demand of the hour before it, and the owner has that hour's live sums.

| the last hour's demand | what follows |
|---|---|
| under the cap, while the live sum left no room for charging | Their difference is the floors. That sum, and a tenth of that demand more, is nothing new |
| over the cap, and over a tenth above the other days' | The rise is taken to be the large farm's, so it comes off what its floor can add |

In the model, load that climbs from 70% to 95% of the cap in steps of 5%, with a sum after each, now has no alarm or discharge. Four studies of 96 rounds had 24 farms beside an idle large site, with one run of each version:

| study | rounds that tell of an overload, before | after |
|---|---|---|
| dairy farms, or homes, whose demand rises by a fifth to 93% of the cap | none | none |
| homes, and the site runs for a day with no overload | none | none |
| dairy farms, and the site runs for a day, to 117% at both milkings | none that day | 3 that day |

The last also has two such rounds on the next day, when the site is idle again, in both versions. The rule is worked out once for each sum, where it was twice.

**What stays.** Until the next hourly sum, a sudden rise beside an idle large farm pages up to a floor's worth too early, and that farm's own start only stops charging. No rule can mend both.
