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

**Two meters that were both down.** At first that time counted at the bound too. On the real programs, 90 s without either meter then held a sound feeder at 87% of its cap for the rest of the quarter-hour. But load that nothing could see is what the hourly check covers, by the farms' summed worst day. The first fix ended the hold whenever two meters had answered for the gap, even with nothing. An independent reader showed that this was too wide: where the worst day does not fit, a quarter-hour then ended at up to 117%. So the hold is waived only where there is a fallback allowance, which shows that it fits. It still counts where a meter may have seen the load and can't say, as one that posts.

**Cost.** With no meters, each second of a takeover beyond the first ten costs up to a second of the whole cap in charging. On a congested feeder, gaps of 60 s and 30 s cost 4.3% of three hours' charging against a study with no gap. A cluster test allowed 2%, so it now gives its study the same gaps, and keeps that limit.

**What the operator sees.** `status` says `charging waits`, with the seconds and the kW. The API has `why_charging_waits`, and `unmeasured_s` and `held_back_kw` for each cap.

**Left.** A feeder's first owner has no record, and counts from its first reading.
