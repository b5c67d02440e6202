# A planted bug that guessed peaks could hide

Date: 2027-01-06. Area: tests.

**How it showed.** `test_a_planted_bug_is_caught[no reserve for absent farms' charging]` failed once on a busy machine: `lowmere verify` found nothing wrong.
Found by a run of the cluster tests.

**Cause.** The test was wrong. A simulation's upload window is one real second, and on a busy machine round 1 can count no update. The three farms that are cut off from round 2 have then
never reported their peaks, so the check guesses them, and on this roomy feeder the guess is high. `verify` holds the whole reserve against the farms' peaks and charging, and the guess covered both.
It was right to pass that run.

**Fix.** That bug's run has an upload window of 30 s. Its faults, fleet, seeds, rounds and assertion are the same, and so are the other bugs' runs.
The table has the most that the reserve was short by, in any of rounds 2 to 5. To force the case, round 1's uploads were each held up for 1.5 s.

| window | uploads | updates counted in round 1 | with the bug | without it |
|---|---|---|---|---|
| 1 s | on time | 15 | 61 kW short | not measured |
| 1 s | held up | 0 | 36 kW to spare: **missed** | 86 kW to spare |
| 30 s | on time | 15 | 61 kW short | 38 kW to spare |
| 30 s | held up | 15 | 61 kW short | 38 kW to spare |

**Cost.** Each round has a late farm, and so waits out its window. The test takes about 165 s, where it took about 30 s.
