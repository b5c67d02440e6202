# A sleeping inverter declares no sun

Date: 2027-01-10. Area: export. Test: `tests/farm/test_solar_limit.py`.

**The problem.** [An inverter that sleeps](a-nightly-alarm-for-sleeping-solar.md) takes no limit, so `export_cap_unheld` paged every night.

**Fix.** It is still reserved for at its connection, since it may wake with any limit. But under an export cap its farm declares no sun, unless the inverter failed a limit while it gave power or the farm exported. The alarm already left out farms with no sun, and the owner already remembers that for a farm that misses a round.

| option | why not |
|---|---|
| Keep the day's proof overnight | An inverter that forgets its limit would wake unreserved |
| A new list of sleeping farms in the check's state | Signers of the last release read that state, so a new format would stop rounds during an upgrade |
| Page only while the sum shows sun | A block's peak less its mean is above zero at night too |

**Cost.** The notice `farms_not_curtailing` still names such farms at night. An inverter that has never answered pages only once it has shown sun. A branch with no sum is bounded as if its farms with no sun could export.
