# Time that nothing measured counts at its worst, from its first tick

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_handover.py`.

**Problem.** Independent checks found the old rule wrong at both ends. The first minute of a gap between sums counted as safe, so 49 s at twice the cap left a mean of 102%. All the rest counted at twice the cap, so after an outage of a few minutes no battery charged until the quarter-hour ended, and `status` did not say why. With two meters, a gap that neither could account for counted as safe too, as when they post to an API that is down.

| a gap counts at | 49 s at twice the cap | seven minutes' outage, with peaks at 70% of the cap |
|---|---|---|
| twice the cap, after a minute (before) | breach | no charging |
| twice the cap, after a tick | held | no charging |
| the bound of absent farms | breach, since that surge is beyond their declared peaks | charging |
| twice the cap for two minutes, and then that bound (chosen) | held | charging within a minute |

The second and third rows are worked out, and the others were run. A declared peak is a quarter-hour's mean, so it bounds a long gap and says nothing of a short surge. With meters only the absent farms' bound applies, and only to time that no meter can account for.

**Two meters whose programs were both down.** Three rules were tried on the real programs, with 90 s of that on a sound feeder.

| that time counts | the cap's use afterwards | in a model, with load at 140% of the cap meanwhile |
|---|---|---|
| at the farms' declared peaks | 87% | held |
| as the cap where there is a fallback allowance, which shows that the worst day fits; otherwise at those peaks | 87%, since a low firm cap closes the allowance for another reason | held |
| as the cap, as in 0.6.0 | 93% | means of 101, 109 and 117%, for gaps of 60, 240 and 420 s |

The last column is from an independent reading of the change. The third rule stood for a while, as a limit. But programs that are down are a fault of computers, which the fault model covers.
That time now counts like any other, at [the farms' summed worst day](absent-farms-as-a-group.md) with the design rise, and the special case is deleted. The verdict stays `may_be_over` for that quarter-hour.

**Cost.** With no meters, each second of a takeover beyond the first ten costs up to a second of the whole cap in charging. On a congested feeder, gaps of 60 s and 30 s cost 4.3% of three hours' charging against a study with no gap. A cluster test allowed 2%, so it now gives its study the same gaps, and keeps that limit.

**What the operator sees.** `status` says `charging waits`, with the seconds and the kW. The API has `why_charging_waits`, and `unmeasured_s` and `held_back_kw` for each cap.

**Left.** A feeder's first owner has no record, and counts from its first reading.
