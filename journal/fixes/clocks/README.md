# Fixes: clocks

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [A clock that was set back erased a proved breach](a-clock-set-back-erased-a-breach.md)
- 2027-01-10: [A farm's clock moved its timed caps](a-farms-clock-moved-its-caps.md)
- 2027-01-10: [One fast clock made a restore hold rounds for a day](a-fast-clock-held-rounds-after-a-restore.md)
- 2027-01-10: [A fast clock's readings kept the true ones out](a-fast-clock-kept-true-readings-out.md)
- 2027-01-10: [A slow clock that was slewed right was called wrong for good](a-slewed-clock-stayed-wrong.md)
- 2027-01-10: [One slow clock cut the end off a signed proof](a-slow-clock-cut-the-proof-short.md)
- 2027-01-10: [`tariff set` trusted an outvoted clock](a-tariff-set-by-a-wrong-clock.md)
- 2027-01-10: [`caps list` hid a cap from a replica with a slow clock](caps-hidden-by-a-slow-clock.md)
- 2027-01-10: [Seconds that were not surely dated counted as safe](seconds-that-were-not-surely-dated.md)
- 2027-01-09: [A change under replicas' fast clocks dropped a cap that was in force](a-cap-dropped-by-a-fast-clock.md)
- 2027-01-09: [A clock that was behind at a boot ran the battery](a-clock-behind-at-boot.md)
- 2027-01-09: [A clock that was set just after a start overwrote readings](a-clock-set-after-a-start.md)
- 2027-01-09: [An owner's fast clock ended a cap early](a-fast-clock-ended-a-cap-early.md)
- 2027-01-09: [A fast clock filled the next quarter-hour, and the proof cleared a breach in it](a-fast-clock-filled-the-next-quarter-hour.md)
- 2027-01-09: [A fast clock lengthened every MQTT command](a-fast-clock-lengthened-commands.md)
- 2027-01-09: [A meter was shut out when its clock was set right](a-meter-shut-out-for-a-right-clock.md)
- 2027-01-09: [A restart forgot that the clock was fast](a-restart-forgot-a-fast-clock.md)
- 2027-01-09: [A small error in the owner's clock left a surge unpaid](a-step-of-the-clock-after-a-surge.md)
- 2027-01-09: [`meter check` passed stamps from the future](stamps-from-the-future.md)
- 2027-01-06: [A feeder without farms kept the co-op at "Rounds are NOT running"](a-feeder-without-farms.md)
- 2027-01-06: [By a slightly slow clock, a signal that was lost early in a round set no hold](a-hold-by-a-slow-clock.md)
- 2027-01-06: [A late control system was sent on to a slow clock](a-late-meter-sent-on-to-a-slow-clock.md)
- 2027-01-06: [A new owner with a slow clock diluted a quarter-hour that had ended](a-quarter-hour-that-was-diluted.md)
- 2027-01-06: [A refused reading aged the next ones](a-refused-reading-that-aged-the-next.md)
- 2027-01-06: [A restore was blamed on the clock](a-restore-blamed-on-the-clock.md)
- 2027-01-06: [A small step back of the clock lost unwritten readings](a-step-back-across-a-quarter-hour.md)
- 2027-01-06: [A replica with a wrong clock judged a tariff by it](a-tariff-judged-by-a-wrong-clock.md)
- 2027-01-06: [A jump of every clock lost a measured breach](means-through-a-clock-jump.md)
- 2027-01-06: [Readings were confirmed on a feeder that is not metered](readings-on-a-feeder-that-is-not-metered.md)
- 2027-01-06: [A replica whose clock was a little fast confirmed readings that were never used](readings-posted-to-a-clock-that-is-a-little-fast.md)
- 2027-01-05: [A sudden cap was ignored after a round had opened early](a-cap-after-an-early-round.md)
- 2027-01-05: [A farm that boots with the time of a power cut](a-farm-that-boots-with-an-old-time.md)
- 2027-01-05: [A paused farm took its right clock for wrong](a-paused-farms-clock.md)
- 2027-01-05: [A paused worker's simulated clock stopped](a-paused-workers-clock.md)
- 2027-01-05: [A round that was left open in the future](a-round-left-open-in-the-future.md)
- 2027-01-05: [One slow clock gave a stored version up](a-slow-owner-and-a-stored-version.md)
- 2027-01-05: [An owner whose clock nobody agrees with](an-owner-that-is-outvoted.md)
- 2027-01-05: [Every clock ahead](every-clock-ahead.md)
- 2027-01-05: [A replica with a wrong clock judged tokens, and dated certificates](joining-by-a-wrong-clock.md)
- 2027-01-05: [A replica with a wrong clock lost a control system's readings](readings-posted-to-a-wrong-clock.md)
- 2027-01-05: [Readings taken under a fast clock kept out the true ones](readings-under-a-fast-clock.md)
- 2027-01-05: [A replica with a wrong clock hid a cap](reads-under-a-wrong-clock.md)
- 2027-01-05: [Two survivors whose clocks differ](two-clocks-that-differ.md)
- 2027-01-05: [Reporting a round that is unsigned](unsigned-rounds-reported.md)
- 2027-01-04: [What a farm runs after a boot, and rounds from the future](boot-and-future-rounds.md)
