# Farms' health reports, and wrong tariffs

Date: 2027-01-04. Area: inputs.

In a first use by the guide, a farm's MQTT source died while `lowmere status` exited with 0, and a tariff of three rows and
one in EUR/MWh both loaded. The choices below were reasoned and then tested; the alternatives were not built or measured.

## Health

- **A message of its own**, not a field of `Update` or `Hello`. An update is hourly and is stored in the round's log, and a
  greeting is sent once. A report never reaches the round's machine, so it can't change a round.
- **Flags, not the farm's own sentences.** Those hold readings ("stuck at 41 kW").
- **20 seconds before a flag is raised.** The meter's check doubts a sudden large load for 15, so a prompter flag would tell
  the co-op when that load started. A plain delay has two holes: a meter that fails every other sample is never flagged, and
  a restart shows a dead meter as healthy. So trouble is accumulated, and one that is there from the start counts at once.
- **`control`** is a flag because a driver that hangs leaves the last turn's troubles in place, which may be none.
- **Stored apart from the list of missing farms**, which is rewritten every second of a round and names only a few. Reports name
  every farm, so they are grouped, written only on a change, and at most once in five seconds. The counts have a key of their
  own, so `status` never reads names.
- **Any fault makes `status` exit with 1**, though fallback needs a tenth of the farms: a fault doesn't end by itself. With
  900 farms that may be most days. The alert is a ticket, after 15 minutes.
- A farm can invent a version at every report. Five are counted by name, which bounds each scrape but not the series over time.

## Tariffs

One limit can't work: 17 is a real spike in Australia, and an ordinary price in cents. Duration tells them apart, so the
rule is more than 12 hours in any 24 beyond 8 usual prices, or any price beyond 100. A median over the file would miss one day
in cents appended to a month. What is left: a load of 12 hours or less in cents passes, with a warning, and days at the
market's cap (Texas, 2021) need `--usual-price`. That option moves the limits instead of switching them off, so a co-op that
pays in yen is still protected from prices per MWh. Prices that are too small are not refused, since whole days near zero are real.
