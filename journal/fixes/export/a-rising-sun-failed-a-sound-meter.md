# A neighbour's rising sun had the sound export meter set aside

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_export_meters.py`.

**How it showed.** An independent check of [the trials of a meter](one-meters-word-on-export.md) found it, on the real programs. Beside a meter with no sign, a neighbour's export rose by 9 kW a second and fell back. The sound meter was set aside, and export held at 239 kW of 200. Before the trials it was 141 kW.

**Cause.** A trial looked only at the shedding, and one steady rise failed two of them. Any later fall then passed for the release's doing. Where batteries charged from the grid, not even that was asked for.

**Fix.** A trial now has two steps, and is judged once the release has shown. Both must go the wrong way, and the second trial must end where it began. So a true export must rise and fall twice, in step with the loop. No ramp or single peak can, whatever its size and timing. A failure is forgotten if no other follows within five minutes. A meter whose reading only stayed is still believed near the cap, where shedding that was too small to show could hold it.

The part of the time for which a sound meter was set aside, in ten drawn days of each kind, with 100 kW to shed and a flow that is always in dispute:

| a neighbour's sun | before | after | before, with batteries charging | after |
|---|---|---|---|---|
| steps of 300 kW, about every 30 s | 0.01% | 0.09% | 5.7% | 0.4% |
| smooth swings of about a minute | 1.7% | 0.01% | 9.5% | 0.07% |
| rough swings of about half a minute | 1.1% | 0.5% | 3.8% | 0.7% |

**What failed.** Asking every trial to end where it began. The first begins while the cut of leases is still taking hold, so a reversed meter was not found, and half the solar was lost. Judging the release at the first reading. That set a sound meter aside for at most 0.2% of the time, but an independent check of the fix had inverters that climb by 1% a second, and beside a reversed meter they lost all their solar. A release that has not undone the growth now gets 40 s more. Looking at every reading in that time doubled the errors in rough sun, so it looks only at the last.

**What is left.** Load that follows two whole trials looks exactly like a reversed meter, so no rule can tell the two apart. Only never setting a meter aside is safe then, and that sheds all solar for as long as one is reversed. The error lasts five minutes, or an hour if load follows a third trial too. An independent check made that happen, and export stayed at 255 kW of 200. It is under `meters_differ` and `over_cap`, and ends sooner if export grows.

**Cost.** A reversed meter is set aside up to 100 s later. As before, it is not found behind inverters that are both late and slow, and solar then stays shed until the meter is revoked. The longer release has a price beside a sound meter: under the swinging suns above, trials release solar for 9 to 11% of the time over the cap, where it was 2%. That can cost a quarter-hour which needs nearly all solar shed, and is open. Believing a meter for longer after such a release only brought that to 6 to 9%.

**Test.** `test_no_single_peak_of_a_neighbours_sun_sets_a_sound_meter_aside`, and those around it, in `tests/live_loop/test_export_meters.py`.
