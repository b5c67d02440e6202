# An independent check of the fixes to the proof, commands and privacy

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_load_shape.py`.

The checker wrote none of these fixes. It ran replicas, farms and commands as separate processes, on two cores of a busy machine. The code was d45f9712 or a few commits earlier. Each trial ran once unless it says otherwise.

## Found

[A farm that joined had the others discharge under the cap](../fixes/cap-check/a-joining-farm-brought-discharge.md). It showed once on real programs, and again on other loads in the check alone. It did not show with all farms there from the start, nor after the fix.

## What held

| trial | result |
|---|---|
| Three replicas of 0.7.0, upgraded one by one, with two meters and an export cap | At each step both releases' `proof` gave the same measured rows, signed by all three. It also worked with one replica down |
| `caps load` for two feeders in that upgrade | Refused with advice while all ran 0.7.0, and stored once one was upgraded |
| An export cap set in a month's first minute, then the feeder removed and the replica restarted | The month before kept its table. The new month had the cap, and the quarter-hour of the removal |
| One replica's clock slow at a month's end | The other two signed the whole month |
| 110 feeders: a file with one unknown feeder; 21,000 caps; the same file twice; a network's and a viewer's login | Nothing stored; stored in two parts; passed over; another's feeder and the viewer refused with 4 |
| The same co-op: 150 threads on one client, the audit log in pages of three, removing 109 feeders, a restore | No error, and the pages matched the whole log |
| Nine new farms, two in shadow mode, on a replica of 0.7.0 that was then upgraded | Rounds published with all nine and named none. The live farm that was watched charged before and after |

Bidding by listings cost 1.0% of the saving on a tight feeder: 1,432 against 1,447, with no breach. That was one study of `--sites 16 --days 14 --seed 5 --meter --market`, with seven batteries of four times the usual size and no others.

## Tests that changed

All are as strict or stricter: `coordinator/test_proof.py`, `coordinator/test_named_farms.py`, `schedules/whole/truth.py`, `deployment/test_sudden_caps.py`, `enrolment/test_apply.py`, `enrolment/test_earlier_claims.py`, `hostile/test_network_logins.py`, `protocol/test_savings.py` and `meter/test_never_both.py`. One test in `test_proof.py` was deleted with the table for 0.6.0 that it checked.

## Not tried, and leads from reading

- Clocks that are set back or fast, a restore beside a wrong clock, commands cut off midway, and 1,000 feeders were not run.
- The raised load shape also lowers the fallback allowance, and a farm that has been removed stays in it for up to a week. The cost in an outage is not measured.
- With one replica of each release and the third down, their tables may differ where a quarter-hour is not yet filed or has both sources. `proof` would then exit with 3.
- One section with one to seven batteries withholds the whole feeder's saving for good.
